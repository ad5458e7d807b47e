# A burst missed its deadline with one of three nodes down

**Found by** [independent check 7](independent-check-7.md) (KB77): up to 5,319 of 24,000 reads missed 2 s on contended cores.

**Repeated at 2dc48ef**, with three real nodes on tmpfs and one Go client, each with `GOMAXPROCS=2`. A run had three bursts of 8,000 reads and 2,000 writes, 6 s apart.
The kill came 0.1 s before the first. The machine's load average was 27 to 60 on 32 cores.

| Cores for all four processes | Killed | Missed, of 24,000 reads | Median |
|---|---|---|---|
| Any of 32 | None | 0 | 271 ms |
| Any of 32 | Node 0, 1, 2 | 0, 0, 49 | 526 to 571 ms |
| 1 | None | 7,159 | 3,076 ms |
| 1 | Node 0, 1, 2 | 11,632, 13,752, 16,856 | 2,238 to 4,588 ms |

**Cause.** On one core, the misses need no fault, and with one they continue in all three bursts.
The client itself was starved: calls returned seconds after their deadline, some without an attempt. That is [an overload](bug-overload-collapse.md).

**On 6 idle cores,** one run for each killed node missed none of 24,000 reads, and failed no write. The median was 485 to 550 ms, and the maximum 1.57 s.
So the misses needed contended cores, on which the burst exceeds the capacity.
