# During a growth, one blocked added node stopped all shards

**Found by** an independent test of recoveries, `growth_waits_for_every_added_node`. `node add` grew 2 nodes to 12, and both first nodes lost power before the others had joined. With one added node blocked, no read succeeded.

**Cause.** [The witnesses](bug-founders-serve-old-values.md) need only a majority. But joining nodes do not count as active, so the cluster was small, and the rule that a small cluster needs all members applied to the witnesses too.

**Fix.** `hasQuorum` checks witnesses and members separately. So a waiver also no longer needs to name a minority of silent witnesses. It costs nothing.

**Test.** `TestFoundersRecoverWithoutOneAddedNode`.
