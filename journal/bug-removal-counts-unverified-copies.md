# `node remove` removed the only nodes that had a value

**Found by** the independent test of the access tools: `access/remove_during_refill_loses_values`.

**Symptom.** Three of six nodes were refilling empty disks. `node remove` of the other three exited with 0, and 19 of 20 sampled values were lost.

**Cause.** The server and the command counted the holders that references list. A reference does not change when a holder loses its disk.
The command also remembered a shard as complete after a failed health request, or one that few nodes had answered, which lowered its target.

**Fix.** The server collects the nodes' health after the shards' counts. It refuses the removal while a remaining node is verifying or refilling, and while over 12% of
the nodes are unreachable and may hold most copies of an object. The command waits for the same condition, and remembers the target that a shard met.
`ok-to-stop` and `node replace` of a running node have the same limit on unreachable nodes.

The server also refuses while a previous group has a draining node, from which its successor may still need the state. Only the command line had waited for that.

A node reports the shards that it is refilling. One flag for the node would block `node remove --lost-shard` forever, because a restarted node cannot verify a lost shard.

**Cost.** A removal waits for every refill. A node that cannot refill, such as one with a full disk, must be repaired or removed too.

**Test.** `TestRemovalCountsOnlyVerifiedCopies` in `internal/server/admin`, and `TestShardDependsOnADrainedMemberForTwoRotations` in `internal/sim`.
