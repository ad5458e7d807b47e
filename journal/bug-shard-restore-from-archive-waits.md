# The restore of a shard from an archive waited 5 minutes

**Found by** a test of other projects' public bug reports (`shard_restore_from_archive_waits_five_minutes`).

**Symptom.** The shard stayed closed for 298 s instead of about 40 s, with correct clocks.

**Cause.** The follower's check of write IDs needed every shard, also the lost one. So the restore assumed the greatest lead for all later writes.

**Fix.** The follower asks only the shards with new changes, and the manifest records the unchecked ones separately. A shard that is lost between a write and its check still causes the wait.

**Test.** `TestSilentShardDoesNotStopCheckOfWriteIDs`.
