# Floods and overload

Blocking was easy: hedging handled it in the first run. Every hard failure was a feedback loop, in which slowness caused
duplicates and duplicates caused slowness. The figures are from single runs of 256 nodes, on 8 to 32 virtual machines of
8 cores behind a userspace overlay network, unless they say otherwise. Where several changes went into one run, their
separate gains were not measured here; `journal/ablations.md` has some of them.

## A flood of 10% took down the other 90%

First run of `flood.yaml`: 37% of the protected reads missed, peer requests rose from 3.3 to 24 a read, and the cluster had
not recovered 19 s after the flood. Hedges went from 150 to 130,000 a second, and barriers from 900 to 5,400.

A flooded node accepted the attacker's reads, lost most replies, hedged each read up to ten times, and suspected nearly
every peer. Its reads then reached members outside their time slots, and each cost a whole barrier.

- **A hedge budget.** Hedges add at most a quarter to a node's requests. Half of it is reserved for first hedges.
- **Self-health.** A node that loses requests to over 30% of its peers admits 6 reads at a time.

Result: no miss, and 1.20 times the peer requests. A flood that moves every 5 s still cost 2.01 times. Three further
changes brought that to 1.76, 1.70 and 1.58: an impaired node forgets its suspicions and keeps to the slot's member, and runs one
barrier at a time; a barrier's interval grows with the members that it asks; and only the excess reads of a slightly hot
shard move to relays, which came last.

Wrong guess: the first self-health rule counted a peer as lossy if any request to it was lost in the window, and an
impaired node declined new groups. Under steady loss every node of a small cluster then declined, and rotation stopped.
The simulator found it in 33 of 100,800 seeds. Now each peer gives one sample, and an impaired node only comes last.

## One lost shard took down the healthy ones

In the control, each read of a broken shard held up to eleven connections for 1.5 s. The generator ran out, and 88% of the
reads of healthy shards missed. A breaker in the coordinator alone did not help: the client retried its quick errors at once.
With the client spacing its attempts after two `unavailable` answers, and not blaming the endpoint for them, 0.07% missed.

## Eight times the load collapsed the cluster

75,000 reads/s for 10 s gave a goodput near zero, which lasted 12 to 19 s beyond the burst, while the nodes used an eighth of
the processors.

| Change | Misses | Recovered |
|---|---|---|
| None | 619,000 | no |
| Several members share a slot above 1,500 requests a second | 659,000 | no |
| Also: refuse requests beyond Little's law while reads are slow; a client in an overloaded cluster makes 4 attempts, not 11 | 0 | in 1 s |

The last run also had the first speed work (`journal/speed.md`) and a lower threshold for relays.

**That result did not hold.** Repeated on 32 machines, 2 of 4 runs collapsed again. On 49 machines all 3 passed. The system
is bistable: once the network itself drops packets, every node loses requests, and the hedges that remain keep it saturated.

One experiment, with 128 nodes on 4 machines and 37,600 reads/s for 15 s, one run each:

| | Goodput in the burst | Recovered | Peak memory |
|---|---|---|---|
| Unchanged | 30 to 150 reads/s | Not after 19 s | 79 MiB |
| Hedges beyond the budget back off, an impaired node admits 2 reads and gossips less, and a client whose median latency is over 400 ms makes no second attempt | 5,000 to 13,800 reads/s, after a dip of 2 s | In 11 s | 80 MiB |

It is a patch in commit `1f4b5b4`, and was not adopted: it removes hedges that A1 relies on.

Rejected without a run: letting each coordinator derive the slot's width from its own client rate. A flood of one node
without packet loss would then scatter barriers over every group. Members measure the width, and send it in their replies.

## The collapse was made of TCP connections

Every attempt above assumed that peer hedges kept the network saturated. Counting packets by type showed otherwise. On 16
machines of 3 cores, which the normal load nearly saturates, the collapsed cluster sent 80,000 datagrams a second, fewer than
normal, while its clients opened 20,000 to 35,000 connections a second. A slow reply makes the next attempt open a connection,
and a timeout closes it.

So the Go client got a congestion window. One run each, without a ramp, with steps of 2, 3, 4 and 8 times the normal rate:

| Variant | Goodput at 3 times | At 8 times, after 2 s | Recovered |
|---|---|---|---|
| Before (`46bfb58`) | 0: the cold start alone collapsed it | 0 | No |
| A window on attempts, from the median latency, unlimited at first, with a floor of 12 | 12,000 to 13,000 | 7,000 to 10,000 | In 5 s |
| Also: a floor of 4, no early hedges after a decrease, and the pacing of `journal/pacing.md` | 13,000 to 16,000 | 10,000 to 12,000 | In 3 s |
| Instead of that hedge rule: the limit by Little's law, and hedge delays that grow with the queue delay | 11,000 to 13,000 | 7,000 to 11,500 | In 3 s |

The last row was no better and was dropped. All of them lost the first 2 s of a burst, because an unlimited window lets 45,000
requests out before the first signal. The chosen window therefore stays within twice its use, and has a slow start.
[first-release-figures.md](first-release-figures.md#overload) has its figures.

Three details matter for A1:

- A losing attempt frees its slot when its call ends. Otherwise silent nodes, at 2 s an attempt, would fill the window.
- A hedge at its latest time needs no slot, so a started read keeps its ten attempts.
- Waiting calls were first served newest first. At 1,024 nodes on nearly saturated machines, the onset of a flood then cost 75
  misses. Starvation of the oldest waiters is the probable cause, so they now go in order until one has waited 1 s. That run was
  not repeated.

The window then caused misses of its own. A cluster that was slow because it was growing made a light client drop 196 of 4,604 reads
unsent. A **rate floor** lets a client keep its usual rate while it still gets answers. Its first version also forced every retry,
and held the goodput of a burst at 10,000 to 14,000 reads/s for 5 s. With retries inside the floor the dip lasts 1 to 2 s. It is still
below 80% of the peak.

Waiting calls poll the window's mutex. With one client and 10,000 waiters, letting them sleep until a slot is free raised the answered
share from about 30% to 56%, in one run each. It was [adopted later](#one-machine-collapsed-again).

**Limit.** A window helps only a client with many calls in progress. Millions of reader apps with one read each keep their ten
attempts, and only the nodes' refusals restrain them. That case has not been run at saturation.

## An 80 ms round trip looked like a flood

With 80 ms between all machines, 256 nodes and 10% blocked, 18,975 of 398,000 reads missed, some of them before the attack.
A member's reply takes up to four round trips, and the loss timeout was three, so 20 to 45 healthy nodes judged themselves
impaired. And the client's first latest time, 320 to 400 ms, duplicated almost half of the reads. Both now follow a base
latency, the least recent mean or median. The same run then had no miss.

## The load generator is part of the system

One load machine for 9,400 reads/s was at its limit in that network, and three scenarios failed on it before their
attack began or for that reason alone. With the load spread over all machines they passed unchanged.

## One machine collapsed again

On one 32-core machine, `overload.yaml` had a goodput near zero from the burst's third second until after its end. Single runs of a
shortened scenario, on a host whose speed varied, with goodput counted by the second of the answer:

| Client | Goodput in the burst |
|---|---|
| Before (`f5a579d`) | 0 to 4,400 reads/s |
| A bound on the rate floor; a first hedge that follows the median; failed dials shrink the window; waiters do not poll; the least busy of three endpoints; a generator without a thread limit | 27,000 to 34,000 |
| Also: no growth from half of the tolerated queue delay | 34,000 to 45,000 |
| Also: no early hedge while attempts queue, and no decrease while most bypass the window. The host took up to 12% of the time. | 3,700 to 32,000, in four runs |

Two changes were measured alone, in the test network. With a capacity of 75% of the usual rate for 6 s, the floor's bound took the misses
from about 16,000 to under 3,000. And 100 reads in progress opened under 400 connections instead of 498. The last row's gain is not established.

The floor's bound is a trade-off, because a client cannot tell a queue from added latency. Misses at 2,000 reads/s:

| Attempts may take | Capacity of 75% | Latency rises to 500 ms | To 800 ms |
|---|---|---|---|
| Any time | About 16,000 of 36,000 | 0 of 20,000 | 0 |
| 400 ms | Under 3,000 | 11,528 | 15,973 |
| **Chosen:** 1 s | Under 3,000 | 0 | 2,567 |
| 1.25 s | 5,364 | 0 | 794 |

The `goodput` gate still fails. Traces show three causes, none isolated. A refusal's `Retry-After` of 1 s excludes up to 80% of the
endpoints, so the rest refuse too. The generator reaches its limit of 20,000 open files. And it stalls while 130,000 waiting calls take 2 GB.

**Cost.** One client with 4,096 reads in progress on 64 nodes reached 76,000 and 84,000 reads/s, against 84,000 to 88,000 before. The
choice of endpoints is not the cause, and I found no other.

## Cold clients collapsed on one machine

`cold-clients.yaml` passed on 8 machines. On one it failed before the attack, with the generator at its limit of open files. I first looked
for a leak, and for a better initial median, and found neither. A goroutine dump showed the cause at once: 16,820 attempts held a connection
while they waited for the global mutex of `sync.Pool`. fasthttp has two pools for each endpoint, and every new client registered more.

That fix exposed a fault that real reader apps would have too. A new client has a full retry budget and no window, so a slow cluster got up to
13 connections for each read. Single runs of a shortened scenario:

| Client | Misses of the protected reads |
|---|---|
| Before (`57138cc`), with a ramp of 8 s | 121,573 of 196,883 |
| One pool of buffers for the process, without a ramp | 124,977 of 177,092; the generator fell from 7.0 to 2.3 GB |
| Also: a completed handshake postpones the hedge | 0 of 171,547, on a saturated machine |

The backoff went through three forms:

| Form | Why not |
|---|---|
| It also postpones the latest times | A paused node completes handshakes, and a read had only 5 attempts against such nodes. |
| 100 ms times n², for reads and writes | With a tenth of the nodes paused, a new client's p99.9 was 510 ms ([check 5](independent-check-5.md)). |
| **Chosen:** 100, 100, 400 and 750 ms, for reads | That p99.9 is 210 ms, against 66 without a backoff. If the other nodes take 1.5 s, 3 of 4,000 reads miss, against none. |

In alternate full runs on three seeds, `57138cc` missed 388,580, 305,308 and 301,921 reads, and `e401393` none. The JavaScript client cannot
observe a handshake, so it has no such rule.

## Why the goodput still dips

Single runs of a shortened `overload.yaml`. The gate is the worst second over the best, at 80%.

| Variant | Reads/s in the worst and the best second | Share |
|---|---|---|
| Before | 12,390; 31,749 | 39% |
| Experiment: a client refuses a call while 400 wait | 23,833; 41,147 | 58% |
| A first attempt skips at most two endpoints for `Retry-After` | 18,985; 45,086 | 42% |
| **Chosen:** also, nodes refuse from 200 ms of latency instead of 100 | 9,215; 40,045 | 23% |
| That, and the experiment | 36,277; 50,427 | 72% |
| That, and instead a generator that touches 4 GB of heap beforehand (two runs) | 26,072; 44,861 and 26,700; 47,457 | 58%, 56% |

- Nodes refused at a latency below the client's target. A client then excluded 125 to 200 of its 256 endpoints, and the rest refused too.
  With both changes it excluded at most 49. The gain of the 200 ms alone is not established: that run's worst second was the lowest.
- The dips that remain follow the generator. Its 16 clients share one heap, which about 100,000 waiting calls grow from 0.2 to over 2 GB.
  In a traced run, the worst second had a collection of 400 ms. With a warm heap the dip at the onset nearly disappears.
- The limit on waiting calls was not adopted. As a default it fails the calls of a batch job that would all have been served, and it does not reach the gate.
- Four generators in their own network namespaces, with two threads each, gave 39%, while the host took 12% of the time.

## Three faults of the client, and a reserve for the generator

A trace of all 16 windows, four times a second, showed these:

- Once most endpoints were within `Retry-After`, the blocked ones were most of the rest, so first attempts went to them. In one trace the
  goodput fell by a third for 0.5 s. `Retry-After` is now a rank among three unsuspected endpoints.
- A free slot woke two waiters, and a new call usually took it first. The loser went to the back of the queue. The wake-ups ran under the window's
  mutex, for which about 600 goroutines waited on average. A slot now passes to one waiter.
- The base latency follows the client's own queue: from 25 to 77 ms in 10 s. The windows grow with it, until the generator has no free file descriptor. **This is open.**

Single runs of a shortened scenario. The rows are cumulative. The host's share varied, so differences of under ten points mean little.

| Variant | Worst second over best |
|---|---|
| `e401393` | 42% |
| The generator has 8 GB of mapped heap, and never collects | 68%, 75% |
| `Retry-After` as a rank, and a tolerated queue delay of 70 ms, not 150 | 77% |
| Slots pass to waiters. While calls wait, the window drains the queue and the base does not rise. With 150 ms, and with 100 ms | 82%; 94%, 76% |
| The latter without the mapped heap | 17% |
| `ab6283f`: that only under a backlog, a rank for idle connections, and `HeapReserve` | 84%, 91%, 80% |
| **Chosen, nearly `2ed447f`:** no drain, the base rises, and 150 ms again | 65% with up to 4 cores stolen, 83% |

`ab6283f` kept 11,000 connections and a median of 100 ms, against 18,500 and 200 ms. But [the sixth check](independent-check-6.md) found that it dropped
70% of the reads when latency and demand rose together, with capacity to spare. Missed reads matter more than this gate. Not tried: draining only
while the fastest samples stay near the base, which added latency does not allow.

The reserve took three forms, because Go returns free pages beyond the heap that was in use at its last collection. With a ballast, and then with a
memory limit alone, 55,000 page faults a second resumed in mid-burst. Filling the heap before the last collection left about 1,000.

**The reserve is a large part of the gain, and is no fix of the product.** The cluster gets the same load, but the gate no longer covers what 100,000
waiting calls cost one client process. The sixth check judged it as strict for the cluster, and less strict for the Go client.

## The gate needs a constant capacity

The gate compares seconds of a saturated machine, so it also measures the host. In alternate runs, `e401393` reached 0, 0 and 49%, and `ab6283f`
38, 79.7 and 74%, while the host took up to 12.7, 4.9 and 2.0 cores in a second of the latter's bursts.

The rule for further runs was fixed before they started: for each of seeds 1 to 3, the first run in which the host takes at most 0.5 cores in every
second of the burst counts, whatever its verdict. Every other run is reported too.

The next three runs, of `2ed447f`, all counted: 82, **76** and 84%, against 0, 41 and 18% for `e401393`. So the gate still fails, and not only because of
stolen time. The best second of `e401393` was higher, at up to 60,542 reads against 51,101, for a cause that I did not find. The intermediate `79f2682`
had 78, 80 and 87% on a quiet host, and 74% on a busy one. In all four full runs in which the host took about 3 cores or more in a second, the goodput of `e401393` fell to
nearly zero. That of `ab6283f` stayed above 10,000 with up to 12.7 cores taken.

## Two checks of `2ed447f` for side effects

**Reads of 3 nodes at saturation.** In alternate runs on a busy host it served 72,000, 78,000 and 91,000 a second, against 93,000, 94,000 and 112,000 for `e401393`.
Shorter alternate runs on another machine, with 20,000 keys and one server binary, did not repeat that: 95,000 to 99,000 against 92,000 to 100,000. It is unresolved.
With 4,096 reads in progress on 64 nodes, the ranges were 74,000 to 104,000 and 42,000 to 105,000.

**`share-sweep.yaml` at 30%.** Both runs missed 13,000 to 15,000 reads, where four earlier ones missed at most 137. Late in that step, 5.7 and 6.4% of the keys failed
every read and the others none, and writes failed too. So one of the 16 groups had probably lost its majority, which no client causes. I did not confirm that from
the groups' members. For the first 3 s the median of all reads was over 600 ms, so a lost shard still harms the others at its onset.

A later alternate comparison, on a quiet host, settled the reads of 3 nodes: 88,000 to 90,000 a second at `4c038ad`, against 90,000 to 92,000 at `e401393`.
Reads for each CPU-second fell by 1 to 5%, probably for the request ID. The longest read with a paused leader was 136 to 176 ms, where `5e46677` had 71 to 85 ms
in other runs. I did not look for the cause.

## Relays made an even overload dearer

I had looked only at the client. The nodes' counters showed that four fifths of a burst's reads went through relays, at 2.25 read requests each. Every shard was
hot, so the relays spread nothing. A coordinator now compares a shard's share of its hot reads with the group's share of the nodes. One hot shard has a share
of 100% from its first read, so its relays start as promptly as before.

Alone, in three alternate shortened runs, relayed reads fell from about 33,000 to between 6,000 and 11,000 a second. In the one pair on a quiet host, the goodput rose from
about 42,000 to 54,000, and its share from 72 to 92%. That version bypassed up to 1.5 times the group's share, which [cost A3's margin](independent-check-7.md). It is now 1.

Alternate full runs on seeds 1 to 3, with the changes of the next section:

| Commit | Share | Share of `b7e6ef3` | Worst second | That of `b7e6ef3` |
|---|---|---|---|---|
| `4c038ad` | 79.9% with up to 2 cores stolen; 83%; 84% | 74%; 76%; 65% | 40,000 to 49,000 | 36,000 to 41,000 |
| `a9d375b` | 90%; 86%; 88% | 79.8%; 83%; 87% | 45,000 to 51,000 | 34,000 to 39,000 |
| **Chosen:** `a5847a2` | 89%; 81%; 82% | 83%; 79.8%; 75% | 44,000 to 51,000 | 38,000 to 47,000 |

The first two held the base latency during a backlog with refusals. But a flooded node refuses too. With 4 of 40 nodes refusing, latency rising to 90 ms and demand fivefold,
4 of 18 virtual-time runs missed about 1,200 reads, against none without the rule. So it is removed, and the base latency still follows the client's own queue.

## A late caller destroyed its own connections

With 6 to 9 cores stolen, the goodput stayed near zero for 8 s. The generator's one loop could not start 75,000 goroutines a second, so it fell 2 s behind, and each
read began with a few milliseconds left. The client then sent its attempts within that time, closed their connections and suspected all 255 endpoints.
Wrong guesses: a leak of file descriptors, and a limit in the node's listener.

The generator now starts overdue requests in batches. Answered reads in virtual time, with timeouts of 300 ms, at three times a capacity of 7,000:

| Client | Answered |
|---|---|
| Before | 36 |
| An attempt lasts at least 1 s; latest times are a median apart | About 3,100 |
| **Chosen:** two medians apart, and the queue's rules follow the call's timeout | About 5,700 |

Hedges also wait during a backlog. With those changes a shortened run had 19,000 to 23,000 hedges, against 39,000 to 43,000. The first test for a backlog was the age of the queue's
front, which a retry resets, so it is now a count. The tighter rate floor in an overload was not measured alone.

No gain: pinning each node to one or two cores, and `--load-cores 10` for this scenario, which deepened the dip at the onset (36 to 67%, against 71 to 82%).

The higher capacity means that 8 times the normal rate is no longer twice the saturation rate. One run at 113,000 reads/s reached 29%: 12,323 of 42,706. The generator then holds
over 150,000 waiting calls. In a profile of a similar state on a busy host, it had 5,000 to 15,000 runnable goroutines and got 6 cores. I did not profile this run.

## Three failures on a busy host

At `a9d375b`, `flooded-leader` on seed 1 missed 4,922 reads, `hot-shard` on seed 2 missed 93, and `shifting-ranking` on seed 2 had a raised latency at the end of its recovery.
The host took 11, 7 and 11% of their attack phases. During the last two, I also ran tests on four cores, which was a mistake. The other 15 runs of that commit passed.

In the alternate runs of `flooded-leader`, `b7e6ef3` failed on all three seeds: 52,891 misses with 35% taken, and an A5 of 1.51 and 1.54. `a9d375b` had 1.40 to 1.47. So a lack
of processor time is more likely than a regression. These seeds were not repeated.
