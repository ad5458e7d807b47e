# Busy links: the runs of all changes together

Commit 09c10e5c missed no read in 36 runs on busy links. 30 of them were valid and passed; the other 6 were invalid and count as no pass.
The design is in [bulk-window.md](bulk-window.md), [write-fan-out.md](write-fan-out.md), [barrier-budget.md](barrier-budget.md)
and [bug-clients-fill-shared-link.md](bug-clients-fill-shared-link.md).

## Method

An idle 32-core machine (AMD EPYC, virtual) ran six rounds, built with `CGO_ENABLED=0 go build -o bin/ ./cmd/...`.
Each round ran two of each kind in parallel, each under `timeout 200` and `taskset` on cores of its own, with a fresh random seed.

- **storm** (32 nodes, 4 cores): `retry_storm_on_busy_links.py bin/shiftkv --seed N`, the script of an independent test of limits. It checks A1.
- **control** (32 nodes, 4 cores): the same with `--control`, which has nearly no writes and slower links.
- **slow links** (64 nodes, 8 cores): `bin/shiftkv-lab run scenarios/insider-slow-links.yaml --seed N`, with the gates A1, A4 and A7.

No older commit and no later one ran in this series, so it compares nothing.

## Totals of the valid runs

Times are in ms: the median of the runs, and their range.

| Kind | Valid runs | A1 misses in reads | Read p50 | Warm p99.9, worst 5 s | Write p50 |
|---|---|---|---|---|---|
| storm | 10 of 12 | 0 in 372,969 | 119 (113 to 125) | 1094 (991 to 1270) | 132 (126 to 139) |
| control | 10 of 12 | 0 in 117,846 | 113 (110 to 115) | 999 (934 to 1188) | 64 (43 to 80) |
| slow links | 10 of 12 | 0 in 1,081,589 | 90 (87 to 92) | 1106 (950 to 1196) | 143 (140 to 146) |

All six runs of round 1 were invalid. In that round the machine's virtual CPUs waited 383 s for the host's, against 36 s in round 2
and 1 to 5 s in the others. Host steal is thus the likely cause, but the harness's reason was not recorded.
That round also has the worst tail, 1,647 ms.

## Without the clients' slow period

09c10e5c still had [a rule of the clients that was then removed](bug-slow-period-misses-blocked-reads.md). So 1c240d24 ran the same commands, five at a time on another 32-core machine.
All 17 runs were valid, passed, and missed no read. That is fewer than ten of each kind.

| Kind | Seeds | Read p50 | Warm p99.9, worst 5 s |
|---|---|---|---|
| storm | 501; 502; 503; 521; 522; 523 | 120; 123; 122; 123; 119; 119 | 991; 1262; 1114; 963; 1065; 1163 |
| control | 541; 542; 543; 544; 561; 562; 563; 564 | 113; 112; 120; 115; 109; 116; 115; 112 | 1139; 958; 1442; 1008; 1122; 946; 1024; 1012 |
| slow links | 581; 582; 583 | 89; 91; 89 | 1057; 1065; 1065 |

## After the fixes for memory, jobs and longer routes

**The storm script missed reads again, in 2 of 8 valid runs.** These ran seven or eight at a time on one 32-core virtual machine, whose host took 2.6% in a run just before.

| Program | Kind | Seeds | Runs with misses of A1 |
|---|---|---|---|
| The commit "Record why a larger lease quorum does not fix resets after joins" | storm | 831 to 834; 831, 841 to 843 | 2 of 8: 575 reads on seed 831, which passed when repeated, and 1,986 on seed 842 |
| The same | control | 835 to 837 | 0 of 3 |
| The same | slow links | 10311, 10312 | 0 of 2 |
| The same without [the rule for local peers](bug-longer-route-stops-rotation.md) | storm | 831, 842, 851 to 856, 861 to 868 | 3 of 16: 4,035, 28 and 375 reads |
| 823e91b0 | storm | 831, 841 to 843 | 0 of 4 |

In the three whose tables I read, the links' queues filled for 10 to 20 s, and then emptied by themselves. **Wrong guess: that the rule for local peers caused it.** The rule stays.
**The earlier code has it too.** In alternating rounds of eight on a second machine, 823e91b0 missed 2,312 reads in 1 of 16 valid runs (seed 13858), and fb064c7c 1,583 in 1 of 24 (seed 6762). Another 24 runs were invalid.
So ten passes in a row do not show that the storm has ended. What starts these, such as a stall of the machine or a rotation, is not traced.

On another machine, whose virtual processors waited 580 to 840 s for their host in each round, cfe75e43 passed four runs of slow links. Two that shared the worst round missed 51,962 and 57,246 reads, and twelve runs of the script were inconclusive.
There, `insider` missed no read in three runs, with medians of 14.0, 14.1 and 10.7 ms, of which the second was invalid. 823e91b0 had 11.2 and 10.8 ms, and missed 188,081 reads in an invalid run with a wait of 1,294 s.

### A traced series

The script's scenario ran eight at a time, on 4 cores each, with the nodes of 4ad8c08a or a few commits later. A monitor sampled the links' queues and the steal every 50 ms, and the harness logged its collections and each late poll of a link.

**All 48 runs were valid and missed no read** (seeds 10 to 17, and so on to 60 to 67). No link's poll was over 33 ms late, so the harness's collections did not stall the links there. The storm did not recur by itself, and its start is still not established.

- The worst median of one second was 187 to 503 ms. It mostly came 3 to 6 s after the block, 11 to 14 s after it, just after a crashed node's restart, or before the attack.
  In the worst run, states added 900 to 2,400 datagrams a second, the longest queue was under 45% full, and the median was normal after 3 s.
- **A stall alone rarely starts it.** 16 further runs stopped every process once for 60, 100, 150 or 250 ms, 4 or 12 s into the attack. The 8 with up to 100 ms were valid and missed no read. A longer stall makes a run invalid, and 1 of those 8 had a storm: 150 ms, with 3,027 misses of A1.
  Its median had risen to 271 ms in the second before, and the stall's second had 1,400 further datagrams of maintenance's copies.
- In that storm's fourth second, the kinds that had grown most were barriers, by 1,600 datagrams, and proposals, by 700, for 39 new writes a second. The clients' packets were not counted.

So the likely start is a short stall during a burst of maintenance, which would make it [the known bug](bug-retry-storm-on-slow-machines.md#open). That rests on one storm. No rule was tried, because a change could not be told from chance at this rate. The repeated proposals are the next lead.

## What stands in the way of the other targets

| Target | Result | Obstacle, and its measurement |
|---|---|---|
| No storm after a stall | Missed | [The first hedge alone fills a link](bug-clients-fill-shared-link.md), and each rule against it gave up reads at blocked nodes. |
| Writes yield before reads miss | Missed at six times their rate | [A refused write costs as many packets as an admitted one.](bug-excess-writes-fill-links.md) |
| Three valid passes of `zone-loss` | One | [The generator needs a quiet host, and 22 GiB.](zone-loss.md#the-generators-collections-and-page-faults) |
| Three valid passes of `overload` | None | [Hedges and connections precede any report.](overload-report.md#what-stands-in-the-way) |
| A3 | Met for hot writes and a moving page | [An onset](bug-hot-shard-onset-loads-one-member.md) and [a wide moving range](bug-moving-hot-range.md) exceed it. |
| A6 with full buffers | Unchanged | [Each option weakens the copies or their durability.](bug-maintenance-exceeds-limit.md) |
| A median of 10 ms and a p99.9 of 120 ms | Missed | [The median trades against packets, and the tail waits for silent nodes.](bug-reads-miss-latency-targets.md) |
| A write as cheap as at c3d337a | Only with 2 processors | [The profile is flat.](write-cost.md#compared-with-c3d337a-again) |
| Fewer mechanisms against overload | None was deleted | The windows do not replace the spreading of puts or the receiver's limit on a transfer, and a model's link never recovered without the clients' throttle. |

## Every run of 09c10e5c

"All misses" is `read_misses` of the summary line, which also counts the reads that A1 does not cover. Times are in ms.

| Kind | Round | Seed | Result (exit code) | A1 misses in reads | All misses | Read p50 | Warm p99.9, worst 5 s | Write p50 |
|---|---|---|---|---|---|---|---|---|
| storm | 1 | 17796 | invalid (2) | 0 in 36,242 | 0 | 127.0 | 1056.8 | 143.4 |
| storm | 1 | 33256 | invalid (2) | 0 in 37,226 | 0 | 124.4 | 1646.6 | 140.3 |
| storm | 2 | 9999 | passed (0) | 0 in 36,613 | 0 | 122.4 | 1105.9 | 139.3 |
| storm | 2 | 27061 | passed (0) | 0 in 36,517 | 0 | 117.8 | 1105.9 | 138.2 |
| storm | 3 | 25490 | passed (0) | 0 in 36,975 | 0 | 118.3 | 1036.3 | 126.0 |
| storm | 3 | 14055 | passed (0) | 0 in 37,426 | 0 | 113.2 | 1269.8 | 130.0 |
| storm | 4 | 5109 | passed (0) | 0 in 36,511 | 0 | 116.2 | 1044.5 | 132.1 |
| storm | 4 | 14795 | passed (0) | 0 in 37,814 | 0 | 119.8 | 991.2 | 132.1 |
| storm | 5 | 1009 | passed (0) | 0 in 38,609 | 0 | 121.3 | 1146.9 | 135.2 |
| storm | 5 | 31211 | passed (0) | 0 in 39,469 | 0 | 124.9 | 1196.0 | 139.3 |
| storm | 6 | 33112 | passed (0) | 0 in 37,717 | 0 | 119.3 | 999.4 | 129.5 |
| storm | 6 | 20935 | passed (0) | 0 in 35,318 | 0 | 118.3 | 1081.3 | 127.0 |
| control | 1 | 6990 | invalid (2) | 0 in 14,009 | 0 | 115.2 | 974.8 | 67.6 |
| control | 1 | 10773 | invalid (2) | 0 in 8,887 | 0 | 113.2 | 999.4 | 73.2 |
| control | 2 | 11670 | passed (0) | 0 in 14,408 | 0 | 111.1 | 958.5 | 58.1 |
| control | 2 | 6690 | passed (0) | 0 in 15,311 | 0 | 112.6 | 970.8 | 78.8 |
| control | 3 | 13203 | passed (0) | 0 in 7,953 | 0 | 110.1 | 933.9 | 76.3 |
| control | 3 | 16660 | passed (0) | 0 in 11,867 | 0 | 115.2 | 962.6 | 63.7 |
| control | 4 | 22342 | passed (0) | 0 in 9,138 | 0 | 113.2 | 1097.7 | 43.8 |
| control | 4 | 25385 | passed (0) | 0 in 10,759 | 0 | 109.6 | 1130.5 | 63.5 |
| control | 5 | 5541 | passed (0) | 0 in 11,166 | 0 | 112.6 | 1187.8 | 42.8 |
| control | 5 | 25025 | passed (0) | 0 in 11,552 | 0 | 111.1 | 1105.9 | 51.5 |
| control | 6 | 33361 | passed (0) | 0 in 13,631 | 0 | 113.2 | 999.4 | 78.8 |
| control | 6 | 14849 | passed (0) | 0 in 12,061 | 0 | 113.7 | 999.4 | 79.9 |
| slow links | 1 | 30780 | invalid (1) | 0 in 109,430 | 0 | 91.1 | 1056.8 | 147.5 |
| slow links | 1 | 6786 | invalid (1) | 0 in 112,296 | 0 | 92.7 | 966.7 | 148.5 |
| slow links | 2 | 1477 | passed (0) | 0 in 107,558 | 0 | 89.6 | 1081.3 | 141.3 |
| slow links | 2 | 18767 | passed (0) | 0 in 110,603 | 0 | 87.6 | 1163.3 | 141.3 |
| slow links | 3 | 11952 | passed (0) | 0 in 103,226 | 0 | 90.6 | 1024.0 | 143.4 |
| slow links | 3 | 33016 | passed (0) | 0 in 111,157 | 0 | 87.0 | 950.3 | 142.3 |
| slow links | 4 | 2060 | passed (0) | 0 in 112,525 | 0 | 91.6 | 1196.0 | 146.4 |
| slow links | 4 | 21580 | passed (0) | 0 in 107,781 | 0 | 88.1 | 1097.7 | 140.3 |
| slow links | 5 | 28082 | passed (0) | 0 in 110,553 | 0 | 91.6 | 1032.2 | 143.4 |
| slow links | 5 | 1079 | passed (0) | 0 in 105,653 | 0 | 90.1 | 1114.1 | 140.3 |
| slow links | 6 | 19563 | passed (0) | 0 in 110,296 | 0 | 90.1 | 1114.1 | 144.4 |
| slow links | 6 | 11137 | passed (0) | 0 in 102,237 | 0 | 89.6 | 1122.3 | 145.4 |
