# A delayed completion let the repetition of a late part overwrite writes

**Found by** a randomized test with real nodes and replayed requests, and in two more forms by an independent test of divided imports.

**Symptom.** All parts of an import were prepared, and the last `complete` request was delayed. Another part started meanwhile, and stopped or was [refused](bug-late-part-succeeds-as-duplicate.md).
After that request, its repetition succeeded without a flag, and overwrote the writes since it first started.
If another part had succeeded, running all with `--reimport` left an unfinished import, whose start the next one took.

**Cause.** Only that run was refused. The completion deleted the record that had refused every part.

**Fix.** The system shard keeps that record if a run started after the last `prepare`, or was refused. Every part is then refused until `--reimport`, as without the delayed request.
Lending that run's start to the next import was rejected, because only the system shard knows that it is no duplicate.

**Cost.** The next import of that file needs `--reimport`, which overwrites the writes before it. So it does after [a late part of another file](bug-unrelated-import-blocks-next-import.md) that stops before its first 4 KiB. One more stored field, in format version 6.

**Tests.** `TestPartsAreRefusedAfterARunStartsBeforeADelayedCompletion` and `TestPartThatStartsBetweenTheLastResultAndItsCompletionIsRefused`.
