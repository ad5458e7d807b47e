# `node remove --lost-shard` failed at a node of the previous release

**Found by** an independent test of a mixed cluster: HTTP 400, `unknown field "for_reset"`. The command changed nothing.

**Cause.** `checkRemovalLosses` sent that field to whichever node answered.

**Fix.** After that refusal it scans without the field. A removal waives exactly the nodes that are down, so the old node selects the same state. It only omits whether that state is of an earlier group.
The command derives that from the node's directory: the newest group has lost its majority, and was drawn at another time than the state's group.

**Cost.** At an old node, the command also asks for consent if the newest group was never established. Looking for an upgraded node instead would fail before the first one is upgraded.

**Tests.** `TestRemovalWithALostShardWorksAtANodeOfThePreviousRelease`, in which a proxy renames the field, and `TestEarlierGroupIsDerivedFromTheTimeOfTheDraw`.
