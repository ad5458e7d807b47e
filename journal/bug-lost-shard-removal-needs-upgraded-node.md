# `node remove --lost-shard` fails at a node of the previous release

Open. An independent test of a mixed cluster showed HTTP 400, `unknown field "for_reset"`. The command changes nothing.

**Cause.** `checkRemovalLosses` sends that field to whichever node answers. Without it, the scan may select another state than the reset, so the list of losses could be wrong. No fix was tried.

**What to do.** Give the command an upgraded node's `--admin-url`. The previous command line also works, but lists no losses.

**Test.** `TestRemovalWithALostShardWorksAtANodeOfThePreviousRelease`, an expected failure. A proxy renames the field, in place of an old node.
