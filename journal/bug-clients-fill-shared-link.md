# Readers keep a shared link full

Open. **The rule below [was removed](bug-slow-period-misses-blocked-reads.md)**, except for the SYNs of ended calls, so the figures under "After" are not those of today's clients.

**Found by** an independent test of the limits, which counted the packets of `insider-slow-links.yaml`.

**Symptom.** After a brief stall or surge, a link that many readers share stayed full for 15 to 25 s, although their reads need half of it. An answer cost about 65 packets instead of 13.

**Cause.** The full queue makes a round trip take 700 ms, which exceeds every time of the client: racers at 150 ms, hedges by 400 ms, and rounds at 800, 1,200 and 1,600 ms.
A client learned of the queue only from two slow *answers*, and got none. It also repeated the SYNs of ended calls for 3 s, and sent a request on every connection that opened.

## The rule

A queue makes all nodes respond late. A blocked node never responds, and an attack on a few nodes leaves the others prompt. So a **slow period** begins with a slow answer, late answer, decline, refusal or TCP handshake,
and any prompt one ends it. Once four nodes have been slow or silent in it, a read of a small client makes these attempts:

| The read waits for | Further attempts | Why not fewer |
|---|---|---|
| Only nodes that have not responded | One in each late round | They may be blocked. |
| A node that has responded | One, at 800 ms | A block may begin during a queue. |
| Such a node, after another read has timed out | None | |
| Any, in its last round | Up to nine slow or tried nodes | Four flooded nodes look like a queue. |

A block alone starts no slow period, so it is passed as before. The Go client also closes a slow connection that opens within a handshake of another one of its read, and repeats no SYN for a call that has ended.
The Python client is unchanged: it serves publishers, and its calls share no state.

## The model

The earlier models had no retransmissions. `tcp_model_test.go` has TCP's packets and timeouts, the harness's link, 512 apps and 5% new readers, while a tenth of the nodes are blocked.
These are the misses in 25 s, of about 7,300 reads, as means of 2 to 4 seeds. The columns have different seeds.

| Trigger; share of the link that the reads need | Before | After |
|---|---|---|
| A stall of 400 ms; 35%, 45%, 55%, 65% | 2,805; 3,636; 4,625; 5,620 | 545; 1,247; 1,986; 3,079 |
| A stall of 1 s | 2,811; 3,663; 4,768; 5,701 | 806; 1,514; 2,271; 3,209 |
| Three times the reads for 2 s | 3,250; 4,144; 5,557; 6,683 | 1,892; 2,426; 3,148; 3,866 |
| A stall of 1 s, with browsers | 3,059; 4,620; 5,733; 6,302 | 1,415; 2,609; 4,905; 6,248 |

At 45%, the misses end within 10 s instead of 15 to 20. The model lets a browser's losing attempts run for 4 s, whereas the JavaScript client aborts them after 1 s, so its gain is probably smaller.

These variants had a stall of 1 s at 55%. They were measured as the design changed, with a noise of about 200.

| Variant | Misses | Verdict |
|---|---|---|
| A bound: one attempt for each read | 246 | 81 of them are of the block. |
| A bound: two attempts, no racer, and none in a slow period | 737 | |
| No duplicate after one slow response | 1,913 | One flooded node would make its readers miss. |
| No duplicate after three nodes, with the Go client's two rules | 1,311 | Three flooded nodes would. |
| A duplicate waits for twice the recent response time, but starts while its answer can be in time | 2,449 | `step-1s` and `busy-step` missed about 10 reads. |
| The same, only for nodes that have responded | 2,988 | |
| And first attempts prefer those nodes, or idle connections | 2,601 | Too little for its state |
| And no duplicate after a timeout | 1,854 | The main gain |
| **No estimate of the delay,** only a limit on pending attempts | 1,697 to 1,888 | As good, and much simpler |
| The same without closing duplicate connections | 1,858, against 1,697 | |
| The same with SYNs for ended calls | 2,075 | |
| Only for nodes that have responded; no timeout of an outage counts; a full last round (**chosen**) | 2,271 | Without each of the first two, `outage-browser` missed more reads. |
| No throttle during a slow period | 2,857, against 2,150 | At 65% it never recovered. |
| No racers for a warm client's first hedge | No change | It helps against a stall of 400 ms at 35%, but raised p99.9 of `zones-blocked` from 895 to 965 ms. |

`TestPolicyMatrix` passes 389 of 392 runs on 8 seeds, against 387 before. `refusing-45` no longer fails on 3 of them, but `slow-link-recovery` misses 3 reads on one. `outage` and `outage-browser` fail on one seed with either client.

## Real nodes

Both clients ran alternately against the same 32 nodes, which had the windows for bulk traffic, on 4 cores of a busy machine. **Every run was invalid** by its generator's lag, so only large differences count.

| Missed reads of the whole run | Before | After |
|---|---|---|
| Three times the reads for 2 s, on a link that is half full; seeds 3 to 5 | 18,111; 18,821; 25,452 | 10,147; 10,745; 11,915 |
| A block, on a link that is 55% full; seed 3 | 41,066 | 16,704 |

Later, with further changes of the nodes and on a quieter machine, two valid runs of the second case missed no read that A1 covers. The earlier client was not run then.

An earlier form of the rule, on older nodes and beside other work on the same cores, missed 26,942 reads of the first case against 25,789, in three short storms instead of one long one.
With only the nodes' links full, it missed 22,525 in such a disturbed run, against 15,165 in a valid one. So no gain is shown for those links.

## What remains

**A storm starts as easily as before.** A stall of 200 ms at 55% started one on 5 of 8 seeds before, and on 3 to 6 with each variant. A client learns of a queue one round trip after its first slow read, and its first hedge is due long before.
That hedge alone doubles the packets: with at most two attempts and no racer, a stall of 400 ms at 55% still missed 496 reads, and with one attempt none. Even at 35%, that stall causes misses.

**Tests.** `TestNoDialRepeatsItsSYNAfterTheEndOfItsRead`.
`TestBriefStallOfASharedLinkCausesNoMiss` and `TestReadersBehindOneLinkRecoverFromItsQueue` are expected failures.
