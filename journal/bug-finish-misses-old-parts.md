# `import finish` cannot see the parts of the previous release

Partly open. An independent test of repeated commands saw it once.

**Cause.** Such a part records nothing but its keys, and a shard without keys may have had none in the input. So a finish accepted any run that had stored a key.

**Fix.** In format 8, a finish needs the record of every part, or `--parts-succeeded`. `TestFinishNoticesAMissingPartOfThePreviousRelease` shows it.

**Second fix.** Before the finalization no part can leave a record, but every shard counts its stored keys, and keys hash uniformly. So a finish fails if chance would leave that many shards empty with a probability below 10^-9.
For one of two parts, that takes 31 stored keys with 2 shards, and about 280 with 256. It needs nothing of the parts or the nodes, and was run with both of the previous release. `TestFinishNoticesAMissingPartOfALargeInputBeforeTheFinalization` shows it.

**Cost.** Such a finish lists each shard's runs. It needs `--parts-succeeded` if some shards rightly store nothing of a large input, as with `--if-absent` after an aborted import of one part.

**Open.** A smaller input, a part that has stored some keys in each of its shards before it failed, and a finish by a token that cannot list the import all pass. A flag for every finish would fail the documented sequence during an upgrade.
There the operator checks each part's exit code, as in the previous release. `TestFinishNoticesAMissingPartBeforeTheFinalization` is the expected failure.

**Why no finish can close it.** Take one import whose part 2/2 has succeeded with no key to store, and one whose part 2/2 never ran. At format 7, a part changes nothing but keys and counts, and a renewal time that part 1/2 can equal.
So the shards are the same, and the released manual requires exit code 0 for the first. A second run that each new part ends in its shards would need no format, but would miss the released program's parts, and halve a token's open imports.
