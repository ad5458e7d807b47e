# `cluster retire` accepted a successor that lacked writes

Fixed before a release. **Found by** freezing, making a backup, unfreezing, writing, freezing again and retiring. Every command exited with 0, and the write was unreadable in both clusters.
The command checked only that the cluster was frozen at that moment. So the same happened with a backup from before the freeze, or an archive that lagged. A rehearsal followed by `restore --overwrite` revived deleted keys.

| Option | Verdict |
|---|---|
| Compare the keys of the two clusters | It reads all data twice, and the successor may have its own writes. |
| Record the freeze's catalog version in the backup | A freeze is complete only once every shard has it, and an archive's base is older than any freeze. |
| Compare times | It trusts clocks. |
| **Chosen:** compare the shards' version counters | Equal counters mean equal keys. |

A backup records the counters from before its first scan, and an archive raises them to the versions of its changes. Their sum is enough, because no counter decreases: every step of an import raises it, whatever its own version, and a restore or a reset starts a new generation.
The restore stores the sum in the catalog unless it has kept extra keys, `succeed` prints it, and `retire` completes the freeze in each shard before it reads that shard's counter.

An import raises a counter above the version of its keys. So an archive is refused wrongly if that was a shard's last change, and the move then needs a backup file.

**Tests.** `TestRetirementRefusesASuccessorThatLacksChanges` and `TestRetirementNeedsAnArchiveThatHasCaughtUp`.
