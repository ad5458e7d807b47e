# A part took the start of an import of another input

Fixed. An independent test of [import runs](bug-import-undoes-later-write.md) found it (`parts-join-unrelated-import`), and that fix caused it.

**Symptom and cause.** A part takes the start of every part with the same N whose input digest is still unknown. With another file's part still reading, or killed while reading, it skipped
keys that were written before its own import started, and exited with 0.

**First attempt.** A part reports a digest of its first 4 KiB before it reads on (`TestImportPartIgnoresAnInputWithAnotherHead`). The bug remained if those bytes were equal, or had not arrived.

**Second attempt.** A run also has a confirmed start, from the parts that are known to have its input. It still skips by the assumed start, but records the oldest key between the two.
Completing it then succeeds only once the confirmed start is below that key. These were rejected:

- Ignoring reading parts would lose acknowledged writes.
- Waiting for every reading part would time out plain imports whose machines read at different speeds.
- Failing at the first such key would leave no way to store the other keys, short of a new import, which overwrites later writes.

Reading for this fix showed another way to an old start: a resumed part that one shard refused was final only there. It is now completed in every shard.

**Cost.** A few commits in a shard that has such keys. A part with one waits at its end for the slower part, and exits with 1 if that was killed, or reads for longer than `--timeout` more, although the files may be equal.
It has stored all other keys by then. With `--checkpoint`, the same command only asks again.

**Undone without a checkpoint.** An independent test of this fix (`interrupted-part-ends-import`) interrupted the reading part. Both parts then failed but counted as complete, and their repetitions undid 48 of 48 acknowledged writes.
That is worse than the skipped keys, so for one release such a part reported them and exited with 0. With a checkpoint, a part that had timed out needed two repetitions of all parts.

**Fix.** Both failures came from counting a refused part as complete. It now never counts, so every repetition keeps the start, on any machine.

- Each opening computes the assumed start again, from the parts whose input is still unknown. If the earlier part reports another file, the waiting one sends its entries again, and succeeds.
- If the earlier part never reports, nothing shows which file it had. The part fails until `--earlier-input` says so.

That costs an operator's decision after such a failure, but only if a key of the file changed between the starts.

**Tests.** Those of `cmd/shiftkv/unconfirmed_part_test.go`, `TestPartKeepsASkipAtAnAssumedStartOnlyWithTheSameInput` and `TestNewImportTakesNoStartFromAFailedOne`.
