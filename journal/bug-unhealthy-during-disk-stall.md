# Nodes stayed unhealthy while the machine's disk stalled

**Found by** independent checks [9](independent-check-9.md) and [3](independent-check-3.md) (KB73). Twenty nodes were unhealthy for over 90 s, and a removal had to be repeated.
On shared cores, reads missed for up to 33 s after a fault, and once after 122 s.

**The first is not shown at 2dc48ef.** Twenty real nodes on tmpfs served 250 reads and 50 writes a second. Three times, strace delayed every sync by 5 s for over 20 s, and two nodes were killed and restarted meanwhile.

- During each stall, `status --check` named the stalled disks, as in the original. That answer is right.
- After each, it gave 0 within 0.3 s. From 10 s on, none of 7,380 reads missed 2 s, and the request rate was normal.
- `node remove` then succeeded at its first attempt, in 8 s.

So the unhealthy state did not outlast the stall.

**The second did not occur either.** Those runs had 32 cores, but the original had several clusters on six. So the same schedule (`remainder_untraced kb73`) ran once more, on six of 18 cores that had a load average of 120 to 150.
The cluster was healthy 0.3 to 1.9 s after each stall. The last missed read started 0.3 s after one, none of 8,285 missed from 10 s on, and `node remove` succeeded at its first attempt.

That does not explain the original delays. [Repeated elections on slow disks](bug-candidate-discards-slow-votes.md), fixed before this run, may have added to them.
A cluster without enough processor time [misses reads with no fault at all](bug-burst-misses-with-one-node-down.md).
