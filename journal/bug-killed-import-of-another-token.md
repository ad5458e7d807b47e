# A killed import of another token hides keys from the next

Open. It is what remains of [a bug](bug-incomplete-import-succeeds.md) that an independent test of imports found.

**Symptom.** An import is killed while a proxy holds one of its requests. Another token starts an import of the same keys, and the request then stores the old values. The second import skips those keys, counts them, and exits with 0.

**Cause.** A record does not say whether a write or an import has stored it. A shard therefore marks only the jobs of the same token as overlapped. By reading, a killed call of the Go client's `Import`, and a second import with `--id`, have the same effect.

**Not built.** Marking the jobs of all tokens would let any publisher with an open import fail every other import that skips a key. Marking only those whose token shares a prefix with the stored keys is left to try, and needs the catalog in a data shard's state machine.

**Test.** `TestKilledImportOfAnotherTokenHidesNoKey` is expected to fail.
