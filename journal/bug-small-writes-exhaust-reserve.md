# Small writes used up the disk reserve

**Found by** an independent test of storage. In `disks/small_writes_exhaust_disk_reserve`, all nodes exited with ENOSPC and could not start again.
In `disks/full_disks_refuse_deletes`, the shards filled up, and refused deletes.

**Cause.** Only holders refused on full disks. A value of up to 128 bytes has none, and stayed in `recent`, which could not be flushed.

**Fix.** Such a value goes to holders like any other if its coordinator or leader has a full disk, or a flush or settlement failed on full disks
in the last 5 s. A plain refusal was rejected, because one full leader would stop the small writes of its shard.

**Cost.** Those writes take one more sync. One that a leader sends to the holders and they refuse is `outcome-unknown`, and must be resolved.

**Tests.** `TestFullDisksRefuseSmallValuesButNotDeletes` and `TestSmallValuesAreRefusedWhileNoPageCanBeFlushed` in `internal/sim`.
