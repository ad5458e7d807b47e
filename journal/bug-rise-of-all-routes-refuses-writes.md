# A sudden rise of all round trips makes leaders refuse writes for seconds

Open. **Found by** an independent test, as part of [a bug that is otherwise fixed](bug-longer-route-stops-rotation.md). The release refused no write.

**Effect.** When every round trip of 21 nodes rose from 0 to 220 to 300 ms, 224 of the first 600 PUTs of 3 KB got `outcome-unknown`, and none of the next 1,800. With the Go client, all were saved, but 198 took over 5 s. No data is lost.

**Cause.** A delay of every peer, the local ones too, looks like a queue on the leader's own link until it has lasted for 2 to 4 s. So [the limit on values](write-fan-out.md) applies for that time.
By reading, the same holds for a leader without a local peer when most of its routes become longer. If only some do, it holds until their distances follow.

**Why it remains.** The limit must act within a fraction of a second, or a real queue overflows and reads miss their deadline. Only yielding shows whether it shortens the delay.
With a `routeDelayPeriod` of 500 ms, the test saved 277 of its first 500 writes instead of 60. But `TestLeaderRefusesTheValuesThatItsLinkCannotCarry` then dropped 419 to 1,331 packets on its three seeds, instead of none.
[The signs of an uplink's queue](bug-full-uplink-fails-reads.md) would exclude a longer route, but take seconds too.

**Test.** `TestLeaderAdmitsValuesAfterAllRoutesBecomeLonger/at_once`, an expected failure.
