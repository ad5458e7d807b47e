# A rate limit for the whole cluster

## Problem

Each node had its own token bucket, so `--rate-limit 10` admitted 41,000 writes a second on 4,096 nodes. An honest client uses a few nodes, and
may write one key. A thief uses all nodes and all shards.

## Options

Only the last was built. The others were rejected by arithmetic.

| Option | Why not |
|---|---|
| Divide the limit by the node count, or by the shard count in the state machine | A client with 3 of 4,096 nodes, or with one hot key, gets under 1% of its rate. |
| Gossip each node's use | The thief gets a burst at every node before the news arrives, and every node must hear of every token. |
| Count in one shard | That shard is on every write's path, and its leader receives the thief's flood. |
| Require permits from a majority of 5 nodes | Five messages a write, and with 12% of the nodes down, 1.4% of the tokens have no majority. |
| One keeper, from the token's stored hash | An insider has the catalog, and so blocks a chosen publisher with 8 nodes. |
| One keeper, from a group's secret ID | It changes in every epoch, and old and new keepers overlap until gossip arrives. |
| **Chosen:** one keeper and 7 fallbacks, from a second hash of the secret | Every write carries the secret, and no node stores it. A thief can find the keepers, and flood them. |

## Each mechanism alone

In the simulator, with a limit of 10 for 10 s, so that the bound is 120 (`internal/sim/rate_limit_test.go`):

| Mechanism | Without | With |
|---|---|---|
| A fallback forwards to the earlier keepers. 20 of 45 nodes cannot reach the first. | 356 permits | 119 |
| The same, after three keepers were isolated and have returned | 343 | 119 |
| The same, with 10%, 40% and 70% loss at the first three keepers | 244, 158, 131 | 137, 222, 175 |
| A keeper spaces the retries of refused nodes by 5 ms. 100,000 writes at 1,024 nodes. | 99,902 requests | 3,123 |

Forwarding does not help under heavy loss, where a fallback often takes the first keeper for dead. No run exceeded twice the bound.

## Real processes

16 nodes on one busy machine, with the Go client in a closed loop for 10 s, one run each:

| Limit | Client | Saved with a bucket of 1 s | Of 2 s |
|---|---|---|---|
| 10 | 32 clients, two at each node, distinct keys | 96 | 108 |
| 10 | 3 nodes, one key | 100 | 111 |
| 10 | 1 node | 83 | 99 |
| 500 | 256 clients at all nodes | 5,195 | 5,655 |
| 500 | 3 nodes, one key | 5,161 | 5,539 |

The first guess, a bucket of one second, overflowed while a refused client waited for its `Retry-After`.
A sequential writer's median latency was 7.0 ms without a limit and 6.5 ms with one, so the extra round trip is below the noise on loopback. It was not measured across sites.

## Tokens that a limited token creates

At first each could have its creator's whole limit, so a stolen `admin` token had no limit in effect.

| Option | Verdict |
|---|---|
| They share the creator's buckets | It needs a seed in the catalog, which an insider can read. |
| A limited token creates no `write` token | A syndicate could no longer manage its newsrooms within a limit. |
| **Chosen:** their limits add up to at most the creator's | One check at the creation, and nothing on a write's path. |

A thief could still revoke a token and create another, and got a burst of 2R each time: 2,380 writes in 15 s with a limit of 10. Such a token, or a replacement of a limited one, now gets no permit for the 2 s in which its bucket would fill.
