# After the loss of a distant zone, reads of its last writes wait for an election

**Open in part. Found by** a one-way cut of the central zone on 30 real nodes, with zones 30, 80 and 150 ms apart. Three reads of one key missed 2 s.
The harness and the simulator had delivered the packets in transit at a cut, so all survivors had the same log. The harness now drops them.

**Cause.** An entry that reached only one remaining zone may be committed, so [reads of its key wait](bug-silent-leader-on-slow-disks.md) for the next leader. With a majority 150 ms away, that takes
a stall timeout of 0.6 s, one or two turns, a pre-vote, a vote, a commit and a barrier: about 1.5 s. Three faults added 0.3 to 0.7 s to some elections.

| Fault | Fix | Without that fix alone: slowest read; elections of several terms |
|---|---|---|
| A candidate started another term while its votes were in transit. | It waits for two round trips. | 2,081 ms; 14 |
| Two sites passed their pre-votes together, and split the votes. | The candidate with the older log, or the higher index, withdraws. | 1,831 ms; 1 |
| The site whose stall timeout started later ignored the first pre-vote. | A member grants it if the leader's whole zone is silent. | 1,934 ms; 0 |
| With all three fixes | | 1,831 ms; 0 |

Each row has about 205 simulated losses at 24 nodes. In 240 losses of any zone at 48 nodes, the slowest read fell from 2,140 to 1,785 ms, and the slowest election from 2,110 to 1,540 ms.

**Failed attempt.** Campaigning as soon as the zone is silent lowered the median by 170 ms, but the members notice that at different times, and the slowest read rose to 1,940 ms.

**Open.** The client's hedges and handshakes come on top. With the fixes, 2 of 22,000 reads elsewhere missed in five real losses of the central zone, on a busy machine.
Acknowledging a write only once a majority knows its commit would remove the wait, at the cost of a round trip for every write.

**Tests.** `TestWrittenKeyIsReadDuringTheLossOfItsLeadersZone`. `TestDistantReaderGetsAWrittenKeyDuringTheLossOfItsLeadersZone` is expected to fail.
