# A read across sites made too few attempts

**Fixed. Found by** `TestReadAcrossSitesTakesOneRoundTrip` with a tenth of the nodes blocked at one site, on 2 of 42 seeds. A read failed at its coordinator after 1.5 s.

**Cause.** A member's barrier crosses sites, so a round takes about 400 ms, and only four fit. At the onset of the block, the first two members are silent with odds of 0.3 each, and the next two with 0.1.

**Fix.** From the third round on, a round has two attempts if six would not fit otherwise. That applies only if the majority is distant, no queue is measured, the node is not impaired, and the repeat budget pays.

**Cost.** Up to two more requests, each perhaps with a barrier, for a read that has met two silent members.

**Test.** `TestReadAcrossSitesOutlastsFiveSilentMembers`. A first version left the last attempt one round for its answer, which needs two.
