# A killed part blocked the divided imports of other files

Fixed. An independent test of the clients found it: `test2-clients-killed-part-blocks-later-imports`.

**Symptom.** A part was killed before its input arrived, and its import was repeated with success. A divided import of another file then failed after 2 minutes.

**Cause.** For 10 minutes, the killed run might still have reported any input, so other parts waited for it.

**Fix.** Once its assumed import is over, others take its start as [unconfirmed](bug-import-part-joins-other-input.md), and do not wait.
Ignoring the run was rejected: a shard cannot tell it from a slow reader of the new file, whose start protects later writes.

**Cost.** Within those 10 minutes, a part of another file still fails if one of its keys has changed since the killed part started.

**Test.** `TestKilledPartOfACompleteImportDelaysNoOtherImport`.
