# Independent check 4

This check was model-run, by a model that wrote none of the product. It covers commit d8bea5e on one machine. It repeats the
[third](independent-check-3.md) check, tests the Go client directly, and reviews the changes since f5a579d. No read was wrong, no
acknowledged write was lost, and no outcome was false. The Go client has six faults that delay or drop calls. Five are new since f5a579d.

## Repeat of the third check

The workload, the faults and the checker are unchanged, and the seeds are new. Both runs had clock steps.

| Nodes | Seed | Faults | Requests | Answered reads | Saved | Failed | Violations of S1 to S5 | Planted violations detected |
|---|---|---|---|---|---|---|---|---|
| 16 | 48211 | 34 | 472,065 | 261,153 | 44,305 | 17,785 | 0 | 175 of 175 |
| 5 | 48213 | 34 | 460,950 | 269,987 | 45,575 | 16,944 | 0 | 175 of 175 |

Porcupine timed out on 12 and 11 of the 2,816 keys, and agreed on the others. The last missed read started at most 1.4 s after a fault
ended. Nine commands exited with an error or a timeout. Every node change and the final offboardings completed.
The scripts for that check's findings 1 to 3 gave the expected results, and 31 of 31 interface checks passed.

## The Go client

A separate program used the public `client` package against three real nodes, with data on tmpfs and an epoch of 5 s. It recorded every
get, put, conditional put and delete. Afterwards it resolved and replayed every unknown and failed write and a tenth of the saved ones,
read every key, and checked each key with Porcupine. Each of 13 scenarios ran three times with each client version, side by side
on four cores each, always against nodes of d8bea5e. One scenario kills and pauses nodes at random, and cancels a fifth of the writes within 5 ms.
Another test shared the machine, so small differences in time mean nothing.

| Client | Calls | Answered reads | Saved | Failed | Unknown | Unknown, resolved as saved | Replayed | Violations | Planted violations detected |
|---|---|---|---|---|---|---|---|---|---|
| f5a579d | 2,691,834 | 1,783,597 | 217,668 | 65,603 | 9,853 | 4,150 | 97,078 | 0 | 1,119 of 1,119 |
| d8bea5e | 2,691,834 | 1,745,058 | 219,229 | 68,269 | 5,626 | 2,636 | 95,669 | 0 | 1,173 of 1,173 |

The busy client offered 5,000 reads and 500 writes a second, and the light one 5 and 2, with timeouts of 2 s and 5 s. Bursts had the default
timeouts. Recovery is the time from the restart or resumption to the start of the last call that took over 250 ms. After a restart of all
nodes, the first answer took 1.9 to 2.9 s with either version.

| Scenario | Measure | f5a579d | d8bea5e |
|---|---|---|---|
| All nodes killed for 10 s, busy | Recovery of reads; of writes | 2.7 to 3.2 s; 2.6 to 3.0 s | 3.0 to 3.8 s; 2.2 to 4.0 s |
| The same, light | The same | 2.2 to 2.6 s; 2.0 s | 1.8 to 3.0 s; 1.5 to 3.0 s |
| All nodes paused for 10 s, busy | The same | 0.9 to 2.0 s; 0.6 to 2.2 s | 0.3 to 0.4 s; 0.2 to 1.0 s |
| The same, light | Recovery of both | At most 0.6 s | At most 0.5 s |
| One node killed or paused for 10 s | Missed calls | 0 | 0 |
| 20,000 reads at once | Missed calls; slowest | 0; 1.6 to 2.2 s | 0; 1.5 to 1.8 s |
| 20,000 writes at once | The same | 0; 3.4 to 4.7 s | 0; 2.8, 4.3 and 12.1 s |
| 32 file descriptors, busy | Missed calls | 0 | 0 |
| 64 file descriptors, 18,000 reads and 2,000 writes at once | Missed reads; attempts | 0 to 63; 91,000 to 157,000 | 35 to 63; 41,000 to 51,000 |

The write of 12.1 s is unexplained. In six more runs the slowest took 2.8 to 3.4 s.

## Findings

These describe d8bea5e. "Simulated" means the client's in-memory test network, with unlimited capacity. On real nodes, the client's dialer
added the delays. The causes of all but finding 3 were tested by changing only that rule in a copy.

| | Severity | Finding | f5a579d | d8bea5e |
|---|---|---|---|---|
| 1 | High | The rate floor treats any read latency over 400 ms as a lack of capacity, and falls to 256 attempts. Misses of 15,000 reads in 10 s, after the latency of real nodes rose by 500 ms: | 30 to 77 | 9,383 to 9,413 |
| 2 | Medium | Refused connections shrink the window, as a lack of file descriptors does. Recovery of 2,000 reads/s after all real nodes were killed, at a round trip of 100 ms: | 2.3 to 2.6 s | 3.3 to 5.1 s |
| | | Simulated misses of the 20,000 reads after such an outage: | 0 | 1,865 |
| 3 | Medium | The window's median latency does not expire, and it suppresses early hedges. Simulated latency of a read that meets one silent node, an idle hour after three reads of 500 ms: | 34 to 39 ms | 689 to 743 ms |
| 4 | Medium | `advanceLatestTime` applies jitter after it compares the delay, so the next latest time can be in the past, and then sets no timer. This causes the misses with 64 file descriptors: six runs with the jitter applied first had none, and six without had 18 to 120. | Present | Present |
| 5 | Low | A woken call that is cancelled or near its deadline does not wake another, and waiters now poll less often. Simulated time until 20 queued writes end, after the nodes resume: | 0.3 s | 1.9 to 2.0 s |
| 6 | Low | The window stops growing at 75 ms over 1.25 times the base latency, or at 925 ms. Misses of 20,000 reads from a new client, at a round trip of 300 to 900 ms to real nodes: | 3,723 to 3,868 | 4,686 to 10,526 |
| | | Simulated misses of 10,000 reads at a constant 950 ms: | 0 | 9,636 |

Finding 1 is a trade-off. Without that rule the simulated misses disappear, but `TestGoodputSurvivesACapacityBelowTheUsualRate` fails with 16,072 misses.

### State

All six rules were changed by `5e46677`, and only the simulated cases were repeated, not independently. Findings 2 to 5 are fixed, each with a
test; after an outage at a round trip of 300 ms, 335 of 20,000 reads still missed, against 136. Findings 1 and 6 remain in part. A rise to 500 ms and a
constant 950 ms cost no miss. A rise to 800 ms costs 2,284 of 20,000, and 475 to 1,425 ms cost 0 to 1,658 of 10,000 in eight runs.

## Review of the other changes

The review found no fault in member hedging, token creation or the clock refactor. No existing test lost an assertion or got a wider limit.
The three new client tests and the new simulator test fail on f5a579d. The following comes from reading the harness, not from running it.

- The self-signed certificate spares only the load generator a verification. A node still signs each full handshake with P-256.
  The harness no longer verifies a chain or a node's own address.
- The thread limit and `--load-cores` do not change the offered load. A report does not record `--load-cores`, and its idle time covers
  the whole machine, so it can hide that one set of cores is saturated.
- The `goodput` gate only adds a condition. It compares a run with its own best second, so a uniformly low goodput passes.
- The harness uses the Go client, which now sends fewer attempts when nodes are slow: 98,000 to 99,000 instead of 343,000 to 350,000
  in the pause scenario above. Overload results before and after this change therefore do not compare the nodes alone.

## Not tested

- The Go client with TLS, more than three real nodes, values over 2 KiB, packet loss, disk faults, or its methods for many keys.
- Real machines, an informed attacker, floods, A2 to A6, and the resolution of a write ID after 15 minutes.
- The JavaScript client, and any commit after d8bea5e.
