# The slow period misses reads at a blocked node

Fixed by removing it. **Found by** an independent test of the clients, with 20 real nodes, TLS, and a delayed link for each client.
Commit 82d28147, "Send no duplicate reads into a queue", has the removed design, and [its journal](bug-clients-fill-shared-link.md) the reasons for it. No release had it.

| Trigger | Cause | Misses with the rule | Without it |
|---|---|---|---|
| A read times out in a brief queue or an outage. Later, the client's node is blocked. | After a timeout, a read got no duplicate for 2 s. At a round trip of 400 ms no response is prompt, so that state never ended. | 22 of 24 | 0 of 24 |
| The round trip is 420 or 500 ms, and the client's node is blocked. | Distance was a permanent slow period. No early hedge opened a spare connection, so the duplicate at 800 ms needed three round trips. | 23 of 24 | 0 of 24 |
| A new Go client has a round trip of 300 to 400 ms, and 2 of 20 nodes are stopped. | Their kernels still accept connections, and the client closed its hedge's connection as a duplicate. | 48 of 1,440 | 0 of 1,440 |

The clients of e1b54227 missed none of these reads.

## The options

| Option | Verdict |
|---|---|
| Remove only the state after a timeout and the closing of connections, and send the duplicate earlier | Not built. The first was the rule's main gain, and an earlier duplicate is the hedge that fills the link. The rest would still withhold the attempt that a read with two blocked nodes needs. |
| **Remove the slow period from both clients** | Chosen. A client cannot tell a queue from distance plus a block, and only the block is covered by a promise. |

Two changes of that commit stay: [the retry budget's](bug-retry-budget-starves-reads.md), and that the Go client repeats no SYN for a call that has ended.

## The cost

Most of the gain on a shared link is gone. These are the model's misses in 25 s, of about 7,300 reads of Go clients, as means of seeds 0 to 2. The reads need 35%, 45% and 55% of the link.

| Trigger | Before 82d28147 | With the slow period | Now |
|---|---|---|---|
| A stall of 400 ms | 2,702; 3,543; 4,388 | 454; 1,205; 2,085 | 2,234; 3,251; 4,370 |
| A stall of 1 s | 2,747; 3,605; 4,668 | 766; 1,504; 2,178 | 2,160; 3,163; 4,649 |
| Three times the reads for 2 s | 3,225; 4,050; 5,266 | 1,902; 2,408; 3,201 | 2,911; 3,726; 5,176 |

So 8 to 21% fewer reads miss than before at 35% and 45%, and about as many at 55%, where the misses last beyond 20 s. No run of the lab was repeated for this change.

## What remains

The model of the first two triggers shows an older bug. The 48 reads above did not show it, but in one run of the lab with sparse readers at 420 ms and a block, the clients of e1b54227 missed 28 of 19,400 reads, for a cause that was not traced.
At a round trip of 400 ms, slow answers suspend the early hedges.
If the client then has no connection to its next node, the retry at 800 ms is too late. These are the misses of 100 reads whose first node is blocked, for Go and for a browser:

| Earlier reads | Before 82d28147 | With the slow period | Now |
|---|---|---|---|
| At 420 ms | 5; 0 | 54; 0 | 5; 0 |
| At 500 ms | 5; 0 | 53; 0 | 5; 0 |
| At 420 ms, with an outage | 8; 4 | 99; 100 | 8; 4 |
| At 20 ms, then a queue with one timeout | 0; 0 | 73; 74 | 0; 0 |

An earlier retry would also add to [a congestion](clients-in-a-congestion.md), and was not tried.

**Tests.** `TestSlowResponsesDoNotDisableHedgesAroundABlockedNode`, `TestColdReadOnASlowLinkHedgesAroundAStoppedNode`, and the last trace, which JavaScript shares.
`TestDistantReaderAtABlockedNodeNeverMisses` and `TestReadersBehindOneLinkRecoverFromItsQueue` are expected failures.
