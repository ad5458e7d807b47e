# A delayed completion drops the start of the next import's part

**Open. Found by** a randomized test with real nodes and replayed requests.

**Symptom.** The last part of an import prints its result, but its `complete` request is delayed. A part of the next import of that file starts, and stops or is still reading when the request arrives.
The other parts, and its repetition, overwrite the writes between its start and theirs.

**Cause.** That run may be a duplicate, so it is [refused](bug-late-part-succeeds-as-duplicate.md) once it reports its input, and shares its start with no later part.
Without the delayed request, the other parts would be refused too, and `--reimport` would overwrite the same writes.

**Options.** None has been tried. The next import could assume that start, as it does for a run with `--reimport`. Only the system shard knows whether a run started after the last `prepare`,
so the data shards would also assume the starts of some duplicates.

**Test.** `TestPartThatStopsBeforeADelayedCompletionKeepsItsStart` is an expected failure.
