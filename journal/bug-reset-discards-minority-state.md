# The reset of a shard discards the state that a minority still has

Open, with a fix left to try. KB16 and KB55, shown by an independent test of the storage: `disks/kb14_kb16_minority_or_restart_stops_shards --lost-majority`.

**Symptom.** A group loses its majority for good. The only way out is `backup restore --shard`, or a new cluster if the system shard or half of the nodes are lost.
Both lose the writes since the backup, although a running member has them.

**Cause.** A reset group starts from the empty state.

**Options.** Refusing the reset while any member has a state would leave no way out, since a minority nearly always survives. The fix is to start the reset group from the
newest surviving log. That state may refer to objects that a later commit has deleted, so the backup must fill in unreadable pages, which
[no restore can do yet](bug-restore-stops-at-lost-page.md). It has not been built.

**Test.** The expected failure `TestResetKeepsAWriteThatARunningMemberHas`.
