# Independent check 6

This check was model-run, by a model that wrote none of the product. It covers the changes from e401393 to ab6283f, on four cores of a
shared machine at the lowest priority, and repeats the Go-client histories of the [fifth](independent-check-5.md) check. Real nodes gave no
wrong read, lost no acknowledged write and reported no false outcome. **After a moderate rise in latency, the new client drops most calls
that e401393 served, although the cluster has spare capacity.** The heap reserve keeps the offered load, but narrows what `overload.yaml` tests.

## Recorded histories

| Run | Calls | Answered reads | Saved | Failed | Unknown, all resolved | Safety violations | Planted violations detected |
|---|---|---|---|---|---|---|---|
| Go client, 3 nodes, 6 runs, fault seeds 6101 to 6106 | 287,156 | 174,805 | 19,178 | 12,057 | 5,661 | 0 | 195 of 195 |

The client offered 1,000 or 2,000 reads and 100 or 300 writes a second, while one, all or random nodes were killed or paused. Four runs added
10,000 or 19,000 calls at once, and two cancelled a fifth of the writes. Up to 14,934 reads and 2,968 writes waited for the window, and no slot
or waiter remained. Porcupine finished all 12,020 keys, and 19,612 repeated writes returned their first result. The planted violations were
a visible failed write, a false absence and a wrong version. With one node down, no call missed its deadline. The last call over 250 ms
started 2.5 s after a restart of all nodes, and 0.2 s after their resumption.

## Findings

Both clients ran 76 workloads three times in virtual time, mostly with 40 nodes and workload seeds 6201 to 6203. The client's own draws have no seed.
Latencies vary from 0.5 to 1.5 times their mean. The capacity is unlimited unless stated. Figures are misses unless stated.

| | Severity | Finding | e401393 | ab6283f |
|---|---|---|---|---|
| 1 | High | If latency and demand both rise, the client takes the latency for its own queue and stays near its former rate. Latency from 5 to 100 ms, and from 200 to 1,000 reads/s for 20 s, of 20,800 reads: | 10, 0, 0 | 13,856, 14,539, 14,528 |
| | | The same at 70 ms: | 0, 0, 0 | 0, 0, 6,451 |
| | | At 100 ms, a batch of 5,000 reads with the default timeout, beside 100 reads/s: | 0, 0, 0 | 4,569, 4,601, 4,585 |
| | | That batch **on three real nodes**, with the delay added to the client's connections, in alternate runs: | 0, 0, 0 | 4,623, 4,626, 4,622 |
| | | Writes from 20 to 300 ms, and from 50 to 200 a second for 90 s, of 18,200. Misses lasted up to 46 s. | 0, 0, 0 | 6,031, 6,007, 3,251 |
| | | Answered reads, with 200 closed-loop callers from a step to 130 ms on: | 10,015 to 10,509 | 1,815 to 1,911 |
| 2 | Medium | With timeouts of 400 ms or less, congestion control fails in both versions. Answered reads of a new client, at 300 ms and three times a capacity of 7,000 in 14 s: | 120 to 122 | 744 to 824 |
| | | Attempts for those 21,000 reads: | 11,753 to 14,915 | 143,894 to 153,559 |
| | | Attempts for 6,000 reads, at 350 ms and twice the capacity: | 33,596 to 48,576 | 3,318 to 11,738 |
| 3 | Low | A node whose connections were closed keeps a small pool, because an idle connection ranks first. Its share of the mean load over 10 s, of 16 nodes. No other node exceeded 1.07. | 0.99 | 0.21, 0.25, 0.41 |
| 4 | Low | A new client of a cluster at 600 ms can start more slowly. Of 10,000 reads in 10 s: | 1,098, 900, 794 | 2,826, 914, 880 |
| 5 | Low | In an overload with 40% of the calls cancelled and 13% of the attempts failing, more of the other writes miss: | 1,623, 1,642, 1,817 | 2,199, 2,245, 2,414 |
| | | The same for reads: | 2,450, 3,080, 3,008 | 3,399, 3,428, 3,467 |
| 6 | Low | Serving the newest waiter first starves closed-loop callers, whom a FIFO queue would serve in 1.2 s of their 5 s. With 1,200 callers and a capacity of 1,000 reads/s: | 3,370 to 3,608 | 4,106 to 4,115 |

Finding 1 has three causes: the drain, which also postpones the slow start, the lower threshold of `isPrompt`, and the 100 ms. With any one of them
reverted, the batch still missed over 3,100 reads, and with all three none. Without the drain alone, a 30 s version of the write workload missed none.
`maxDrainDuration` ends the freeze of the base latency, but not the drain. Ending the drain with it too left over 1,600 misses in both workloads.
e401393 has the same fault from about 130 ms. `docs/go-client.md` states about 600 ms, which holds only at a constant rate: then neither client missed
a read up to 500 ms, though p99 after a step to 80 ms rose from 119 to about 310 ms. The queue of finding 2 also serves abandoned requests and never refuses.

The changes help in a real overload. At three times the capacity, answered reads rose from about 7,240 to 7,590, and their median fell from
200 to 94 ms. With 500 closed-loop callers, misses fell from about 790 to none. Silent, refusing or slow nodes, up to half of all, caused no miss in either version.

No workload leaked a slot or a waiter, left a client goroutine blocked, or returned after its deadline or cancellation. Both cancellation workloads
detected a planted slot leak. Seven workloads ran with the race detector, which reported nothing.

## The heap reserve

The scenario, its seed, the arrival process, the deadlines and the gate's code are unchanged. One pair of runs used the new client, 5 nodes and a burst
of 40,000 reads/s. The cores were shared, so only the first row is precise.

| | Without the reserve | With it |
|---|---|---|
| Reads scheduled in the burst | 399,163 | 399,276 |
| Their delay before the call: median; p99 | 699 ms; 2,095 ms | 25 ms; 1,014 ms |
| Collections in the burst | 2 or 3 | 0 |
| Goodput in the worst and the best second | 401; 14,255 | 7,632; 25,404 |

The change is a legitimate repair of the generator, and the scenario is as strict for the cluster: the same reads are offered, closer to their
scheduled times, and the gate still failed in both runs. It is **less strict for the Go client**, which is part of the product. The waiting calls that
caused the stalls exist because the client does not limit them. A real process with that many would stall too, and no scenario now shows it. Separate
processes would not collect at the same time, but a common burst would grow all their heaps at once, contrary to the comment on `HeapReserve`.
A pass thus would not show that the former failure was fixed in the system. The documentation should say:

- The generator maps about 4.3 GiB beforehand for this scenario, and collects only at a memory limit from the start of the load to the end of the recovery. That affects A7 too.
- Without the reserve the gate fails with the new client too (17% in the author's short run). Figures with and without it are not comparable.
- The memory gate covers only nodes. An application must limit its waiting calls itself.
- The clients drop most of the excess, so the nodes never receive 8 times the rate. That was so before.

Reading found no fault that affects `overload.yaml` on a large machine. These are of low severity:

- The size follows the machine's total memory, and ignores a cgroup limit. `GOMEMLIMIT` is overridden, and the margin of 2 GiB is fixed, so a small container may run out of memory.
- A reduced reserve, or a collection during the burst, is not reported. The verdict can thus depend on the machine's memory without any sign.
- If a burst starts within 3 s of another's end, its refill and collection run during the other.
- The file has no test.

## The tests

No existing test, scenario or gate changed. Each of the six new tests fails under at least one mutation. Eight of 13 mutations were detected.
No client test fails without the drain, without `maxDrainDuration`, with 150 ms instead of 100, without the preference for an idle connection,
or if a suspected node is probed within its `Retry-After`.

The change to `followAdvice` is correct by reading: a hot reply after expired advice now starts from a score of 0. The score can be -1, which the
next reply resets. It affects only routing, and came without a test.

## Not tested

- `overload.yaml` itself, and so whether its gate passes.
- The HTTP audits of 5 and 16 nodes, and so the open A1 miss of the fifth check.
- S3 beyond killed processes: no power loss or disk fault. No violation of S5 was planted.
- Findings 2 to 6 on real nodes.
- TLS, real machines, floods, partitions, A1 to A7, and any commit after ab6283f.

## Resolution

This section is not independent of the changes. It repeats the virtual-time workloads and the six recorded histories on `2ed447f`. With new seeds, the histories
had no violation, and 189 planted ones were detected. The batch on real nodes had no miss. With one of three nodes paused during a burst, 6 of 24,000 reads missed.

| Finding | Result |
|---|---|
| Calls are dropped when latency and demand rise | Fixed: the drain, the stricter slow start and the 100 ms are removed, and a test covers the batch. From about 130 ms both versions drop calls, which is documented. |
| Short timeouts in an overload | Open in both versions, and documented |
| A node without idle connections gets little load | Fixed: 0.95 to 1.04 of the mean |
| More misses in an overload with cancellations | Open: up to 50% more of the calls that are not cancelled. As many reads are answered in all, and 15% fewer writes. Serving retries first did not change it. |
| The heap reserve | Documented, and tested. It still ignores cgroup limits, and does not report a collection during a burst. |
