# After the loss of a distant zone, reads of its last writes wait for an election

**Fixed. Found by** a one-way cut of the central zone on 30 real nodes, with zones 30, 80 and 150 ms apart. Three reads of one key missed 2 s.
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

**The turns.** The client's hedges and handshakes come on top, and with those fixes 2 of 22,000 reads elsewhere missed in five real losses of the central zone. The members campaigned in turn,
one round trip between sites apart, but only the third with the newest log could win. Since rivals withdraw, a turn need not include the distance. On 40 seeds, the slowest read fell from 1,776 to 1,510 ms,
and the median of those that waited from about 1,650 to 1,410 ms. Ending the stall timeout once the leader's zone is silent again gained nothing on top (1,536 ms).

**Not built.** Acknowledging a write only once a majority knows its commit would remove the wait, at the cost of a round trip for every write. So would members that pass the leader's last entries
to each other, in its term, so that a barrier can infer their commit. Reads of a key that is written during the loss thus still take up to about 1.5 s.

**Tests.** `TestWrittenKeyIsReadDuringTheLossOfItsLeadersZone` and `TestDistantReaderGetsAWrittenKeyDuringTheLossOfItsLeadersZone`.
