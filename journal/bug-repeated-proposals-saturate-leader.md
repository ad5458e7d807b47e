# One stall near the capacity started a series of elections

**Fixed. Found by** one failure of `TestWritesRecoverWithinTenSecondsAfterAnOverload`. With `-overload-seed`, 3 of 30 seeds failed, and 2 of 30 on c3d337a.

**Symptom.** One shard saved a quarter of its writes for about 8 s, with an election every 2 s. It did not need the overload: it also began before it, and 9 s after it.

**Cause.** The test's leaders use about 85% of their processor. After one stall and election, two loops kept the next leader saturated.

1. Two relays and then the coordinator repeated each proposal, on a budget for each node. The leader received up to 1,300 repeats a second for 125 writes, all of which it already had.
2. A new leader inherits that backlog and the offload of fresh values, and so stalls for more than the 300 ms that its followers allow. Its first commit had reset the growth of their timeout.

**Fix.** The repeats of a shard's proposals share one budget, which is divided among the nodes. Beyond it they back off. A leader that returns no result receives 9 attempts for each write instead of 23.
A leader whose predecessor lasted under 5 s, and that has committed in its first 5 s, may stall for 1.5 s more. So the first two replacements in a row are as fast as before.

The first fix alone was a wrong guess: 3 of 30 seeds still failed. With both, none did. A faster barrier has since freed some capacity, so this comparison gives each node 11% less processor time than the test:

| Fixes | Seeds below 90% of the writes |
|---|---|
| None | 8 of 24 |
| The budget | 6 of 24 |
| The grace | 7 of 24 |
| Both | 3 of 24 |

The leaders then have almost no spare capacity, so a backlog can still outlast the test.

**Tests.** `TestStalledLeaderReceivesFewRepeatedProposals` and `TestThirdLeaderInARowOutlastsAShortStall`.
