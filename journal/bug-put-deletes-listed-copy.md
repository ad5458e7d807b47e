# A put deleted a copy that its reference listed

**Found by** the independent test of the zone rule: `check-space-listed-copy-is-deleted`.

**Symptom.** With 37 nodes in one zone and 3 in another that stalled briefly, up to 5 of 216 values lost their only copy in the small zone. `explain` still listed it.

**Cause.** The [retry of other zones](bug-all-copies-in-one-zone.md) added a target for a node that the holder sequence had not drawn. When the sequence drew it, the node got a
second target. The first reply listed the node, and the other target counted as a late copy, which was deleted.

**Fix.** The put skips a drawn node that has a target. It has no cost.

**Test.** `TestPutDeletesNoListedCopy` in `internal/protocol/pstore`. Pausing the zone did not show the bug in the simulator, so a refusal causes the second draw.

The script sometimes leaves the shard unavailable, because it kills 16 or 17 of 40 nodes. That happened in 1 of 3 traced runs, in which they included 10 of the group's 17 members.
