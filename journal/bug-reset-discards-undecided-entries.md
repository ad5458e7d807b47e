# A reset discards the entries that no survivor knows to be committed

Open: no fix keeps both promises. Found while fixing [the reset](bug-reset-discards-minority-state.md) (KB16, KB55).

**Symptom.** A write that was saved just before its group lost the majority is absent after `backup restore --shard`, although a survivor has its entry. The output counts such entries.

**Cause.** The lost majority may have committed the entry, or replaced it and resolved its write as failed. The survivors can have the same disks in both cases. Applying it could make a failed write visible.

**Tests.** The expected failure `TestResetKeepsAWriteWhoseCommitNoSurvivorLearned`, and its counterpart `TestResetDoesNotApplyAFailedWrite`.
