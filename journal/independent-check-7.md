# Independent check 7

This check was model-run, by a model that wrote none of the product. It covers the changes from b7e6ef3 to 4c038ad, on three cores of a
shared machine at the lowest priority, with the method of the [sixth](independent-check-6.md) check. Without a faulty proxy, real nodes gave no
wrong answer. **One refusing node makes the new client miss thousands of reads that b7e6ef3 served, within the bounds of A1.**

## Recorded histories

| Run | Calls | Answered reads | Saved | Failed | Unknown, all resolved | Violations of S1 to S5 | Planted violations detected |
|---|---|---|---|---|---|---|---|
| Go client, 3 nodes, 6 runs, fault seeds 7101 to 7106 | 287,156 | 171,333 | 18,616 | 13,704 | 4,576 | 0 | 180 of 180 |

One, all or random nodes were killed or paused under the sixth check's load. Porcupine finished all 12,020 keys, 20,121 repeated writes returned their
first result, and no slot or waiter leaked. The planted violations were a visible failed write, a false absence and a wrong version.

## Findings

Both clients ran 57 workloads in virtual time, with 40 nodes of unlimited capacity and seeds 7201 to 7203. Both coordinators ran 41 simulations
of 4 or 10 s, with default group sizes, a frozen layout, absent keys and seeds 7301 to 7307. Figures are reads that missed 2 s, unless stated.

| | Severity | Finding | b7e6ef3 | 4c038ad |
|---|---|---|---|---|
| 1 | High | One refusal in 5 s makes any backlog an overload, which stops the slow start. With 4 nodes refusing, a batch of 2,000 reads at 100 ms: | 0, 0, 0 | 829, 219, 607 |
| | | A rise from 100 to 5,000 reads/s at 60 ms, of 15,300 reads: | 0, 0, 0 | 2,771, 1,129, 2,602 |
| | | The median latency of a batch of 6,000 reads at 20 ms: | 132 to 140 ms | 1,109 to 1,191 ms |
| | | With **one** node refusing, a new client at 2,000 reads/s and 250 ms, of 9,900 reads: | 0, 0, 0 | 2,864, 2,849, 2,736 |
| 2 | Medium | Three real nodes, one killed, and a batch of 8,000 reads and 2,000 writes. Alternate runs on contended cores, of 24,000 reads: | 0, 0, 0 | 4,213, 677, 0 |
| 3 | Medium | The client accepts an answer without a request ID. Wrong results of 100 calls, if a proxy duplicates each response (fixed): | 98 | 0 |
| | | If it also removes the request's header. 38 writes returned `saved` with a wrong version. | 98 | 98 |
| | | If its unsolicited response belongs to a client that sends no ID, such as the JavaScript client. This includes false absences. | 81, 96 | 30, 30 |
| 4 | Medium | Not new: A3 fails at 37 reads/s a node if a few keys take all reads. Load ratio with 256 nodes, 10% blocked, and 7 keys: | 4.43, 3.03, 3.90 | 4.42, 3.06, 3.93 |
| | | With 1,024 nodes, none blocked, and 16 keys, over only 4 s: | 5.29 | 5.30 |
| 5 | Medium | The relay bypass uses up A3's margin, because it ignores that groups overlap. Load ratio with 256 nodes, 10% blocked, 7 hot keys and 60 reads/s a node: | 2.44, 1.94, 2.09 | 3.74, 2.75, 3.34 |
| | | With none blocked, 7 hot shards of 500 keys and 55 reads/s a node, in the worst of five seeds: | 3.63 | 4.00 |

Without `!window.isOverloaded(now)` in `recordReply`, all ten workloads that were repeated for finding 1 had no miss. Finding 2 then had 2,139, 0 and 0 misses, so its
cause is open, and may include CPU contention. Silent nodes and latency steps up to 450 ms caused no miss of a 2 s deadline in either version.

No mix moved the load ratio from under 4 to over 4.00. One very hot shard among 16, and a flood through 25 coordinators, changed it by at most 0.1.
With blocked nodes, up to 0.2% of the simulated reads failed in both versions. Those reads have one attempt, so they do not measure A1.

Thirteen odd request IDs (empty, repeated, folded, control and non-ASCII bytes, up to 70,000 bytes) got a normal response, 400 or 431, and none injected
a header. 9,600 concurrent requests each got their own ID. A proxy's stale cached response now causes an error. The CORS headers neither allow nor expose the ID.

## The load generator and the tests

The scenarios are as strict as before. In virtual time, both versions of `runOpenLoop` sent the same 29,836 requests with the same scheduled times, also
with stalls. None was early or lost. Cancelled while behind schedule, the new one sent 29 more overdue requests, and ended at the same time.

No existing test was weakened: `TestRetryGetsASlotBeforeFirstAttempts` only sets a new field. Each of the eight new tests fails under a mutation, and 10 of 11
mutations were detected. No client test fails without the condition of finding 1. The batches of `runOpenLoop` came without a test.

## Not tested

- Any scenario file, and so what the changes gain in `overload.yaml`. Findings 1, 4 and 5 on real nodes.
- S3 beyond killed processes. No violation of S5 was planted, and the simulations' histories were not checked.
- Odd request IDs over HTTP/2, the JavaScript client, TLS, real machines, partitions, and any commit after 4c038ad.

## Resolution

This section is not independent of the changes. It repeats the histories, the proxies and the virtual-time workloads on `a9d375b`. With new seeds, the histories had no violation.

| Finding | Result |
|---|---|
| A refusal stops the slow start | Fixed, with a test. The repetition found [a second fault of that kind](overload.md#relays-made-an-even-overload-dearer), which `a5847a2` fixes. |
| Misses with one of three nodes killed | Not a regression: on contended cores, b7e6ef3 missed 212, 5,319 and 1,592 reads, and `a9d375b` 581, 1,432 and 89. It was not repeated on idle cores. |
| An answer without a request ID | Fixed in the Go client: no proxy caused a wrong result. The JavaScript client still trusts its proxies. |
| A3 with a few equally hot keys | Open, and documented |
| The relay bypass uses up A3's margin | Fixed: 2.54 and 3.60 for the two mixes, and at most 2.75 with 10 or 11 hot shards |

The HTTP audits of the [fifth check](independent-check-5.md) were repeated on `fbe70ad`, with new seeds. Both passed, with no A1 miss: 458,802 requests to 5 nodes and 481,386 to 16.
Each detected its 175 planted violations. Porcupine timed out on 10 and 12 of the 2,816 keys.
