# A reset discards the entries that no survivor knows to be committed

No fix keeps both promises, so the output now names the keys. Found while fixing [the reset](bug-reset-discards-minority-state.md) (KB16, KB55).

**Symptom.** A write that was saved just before its group lost the majority is absent after `backup restore --shard` or `backup salvage`, although a survivor has its entry. The output only counted such entries.

**Proof.** A survivor receives an entry, and is then cut off. In one run, the others commit it and acknowledge the write. In another, they elect a leader that lacks it, and resolve the write as failed.
Then they are lost. The survivor has received the same messages in both runs, so any rule loses a saved write or shows a failed one.

| Option | Verdict |
|---|---|
| Acknowledge only once a majority knows of the commit | The survivor need not be in that majority. |
| Report a failure only once every member has it | One member that is down would leave every failed condition and every resolution without an answer. |
| Keep the newest log if exactly half of an even group survives | Sound only if no survivor has restarted, because an old disk can have a replaced entry. Not built: every full group of 17 or more is odd. |
| Answer reads of those keys with errors until they are rewritten | Not built. Exports and backups would fail too, and the writes that reached no survivor would still be stale. |

**Change.** Each survivor applies its undecided entries to a copy of its state, and reports the keys that change, or the page range of an import. Both commands list them.
A reset stores them in its descriptor, so a repetition lists them too. Above 32 KiB of keys, the last range grows to cover the rest.

**Tests.** `TestResetListsTheKeysOfDiscardedEntries` and `TestSurvivorScanListsUndecidedKeys`.
The expected failure `TestResetKeepsAWriteWhoseCommitNoSurvivorLearned`, and its counterpart `TestResetDoesNotApplyAFailedWrite`.
