# `import finish` cannot see the parts of the previous release

Partly open. An independent test of repeated commands saw it once.

**Cause.** Such a part records nothing but its keys, and a shard without keys may have had none in the input. So a finish accepted any run that had stored a key.

**Fix.** In format 8, a finish needs the record of every part, or `--parts-succeeded`. `TestFinishNoticesAMissingPartOfThePreviousRelease` shows it.

**Open.** Before the finalization no part can leave a record, so every finish would need the flag, and the documented sequence would fail during an upgrade.
There the operator checks each part's exit code, as in the previous release. `TestFinishNoticesAMissingPartBeforeTheFinalization` is the expected failure.
