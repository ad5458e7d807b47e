# The reset of a shard discarded the state that a minority still had

Fixed for the committed state of a data shard. KB16 and KB55, shown by an independent test of the storage.
[Undecided entries](bug-reset-discards-undecided-entries.md) and [the system shard](bug-lost-system-shard-has-no-reset.md) remain.

**Symptom.** `backup restore --shard` lost the writes since the backup, although a running member had them.

**Cause.** A reset group started from the empty state.

**Fix.** The reset asks every remaining member for its committed state, and refuses while one is silent. Its descriptor names the newest, which stays on disk until the new group is established.

- Lost commits may have used greater versions, and their deletions may arrive at any later time. So the restore gives each kept record a new version and new copies before the shard can open.
- What those commits have already deleted is [dropped](bug-restore-stops-at-lost-page.md), and the state records its key range. The backup fills only those ranges, except for keys with a tombstone.
  A write since the backup that was only in such a page is lost, and the output lists the range.
- A member may be older than the backup. A backup now records each shard's version counter, and an older state is not kept. A backup that lacks the counters is [compared by time](bug-reset-prefers-stale-state-to-old-backup.md).
- A state that another restore had closed may lack keys, so the backup overwrites it.

Read replicas and pre-copies are not sources: they are only in memory, and expire.

**Cost.** The restore reads and rewrites the whole shard. Every silent member must be started or removed first.

**Tests.** `TestResetKeepsAWriteThatARunningMemberHas`, those in `internal/sim/salvage_test.go`, and `TestLostShardIsRestoredAlone` in `cmd/shiftkv`.
