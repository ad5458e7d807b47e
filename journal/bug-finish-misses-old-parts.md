# `import finish` cannot see the parts of the previous release

Partly open. An independent test of repeated commands saw it once.

**Cause.** Such a part records nothing but its keys, and a shard without keys may have had none in the input. So a finish accepted any run that had stored a key.

**Fix.** In format 8, a finish needs the record of every part, or `--parts-succeeded`. `TestFinishNoticesAMissingPartOfThePreviousRelease` shows it.

**Open.** Before the finalization no part can leave a record, so every finish would need the flag, and the documented sequence would fail during an upgrade.
There the operator checks each part's exit code, as in the previous release. `TestFinishNoticesAMissingPartBeforeTheFinalization` is the expected failure.

**Why no finish can close it.** Take one import whose part 2/2 has succeeded with no key to store, and one whose part 2/2 never ran. At format 7, a part changes nothing but keys and counts, and a renewal time that part 1/2 can equal.
So the shards are the same, and the released manual requires exit code 0 for the first. A second run that each new part ends in its shards would need no format, but would miss the released program's parts, and halve a token's open imports.
