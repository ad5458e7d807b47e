# A refused part gave false advice after a restore

**Found by** an independent test of the import fixes, before their release.

**Symptom.** A restore deleted the keys of a divided import with rejected lines. The same commands were refused with "That import needs no repetition".

**Cause.** The message assumed that nothing had undone the import.

**Fix.** The message says only that the parts have processed their keys, and how to import them again over later writes and restores.
The refusal stays, as for a complete checkpoint: an automatic repetition would otherwise overwrite the restore and the writes after it.

**Cost.** Such an import needs `--reimport ID`.

**Test.** `TestRepeatedPartWithRejectedLinesKeepsLaterWrites` checks the message.
