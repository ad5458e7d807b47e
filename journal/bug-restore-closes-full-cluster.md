# A restore onto full disks closed every shard

**Found by** an independent test of the operator's tools, beside `tools-restore-cannot-delete-on-full-disks`.

**Symptom.** The restore failed with `disk-full` after it had closed the shards. Reads then failed, and so did the deletes that would free space.

**Cause.** Its first write of an object followed the closing.

**Fix.** `GET /v1/restore` stores and deletes a probe. If disks refuse it, a restore changes nothing, unless it deletes at least as many bytes as the backup has, or shards are closed already.

**Cost.** One put. On full disks, `--delete-extra-keys` first reads all values.

**Limit.** The probe reserves nothing. Disks that fill during a restore, or stay full after its deletions, need more space or `backup abort-restore`.

**Tests.** `TestDiskSpaceProbeReportsFullDisksAndLeavesNoCopy`, `TestRestoreOntoFullDisksClosesNoShard`.

## Other causes that fail the import

Independent tests of the tools and the core found the same effect while no second zone answered (`restore-closes-cluster-without-second-zone`), and after a clock jump had put a shard's write ID floor in the future.
The server had discarded every other error of the probe, and nothing read the floor. A restore now changes nothing if three probes in a row fail, or if a floor is over 6 s ahead of the cluster time.
The tests are `TestRestoreWithoutASecondZoneClosesNoShard` and `TestRestoreBelowTheWriteIDFloorClosesNoShard`.
