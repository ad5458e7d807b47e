# The final import omitted the creators of the previous release's provisional tokens

Fixed. It was found by an independent test of the upgrade: `final_import_omits_creators`.

**Symptom.** After a provisional import at format 7 and the upgrade, the final import left out the predecessor's first token and a delegate's, counted them as revoked, and exited with 0.

**Cause.** An import reserves the IDs of the creators that this cluster has observed. A token that the previous release has imported has no local chain, so its creators in the predecessor counted as those.

**Fix.** A creator that the cluster has observed is valid or has a tombstone, because an import is refused after a compaction. So only the ID of a tombstone is reserved.

**Test.** `TestFinalImportStoresTheCreatorsOfWhatAnEarlierReleaseHasImported`.
