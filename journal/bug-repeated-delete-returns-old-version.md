# A repeated delete without an ID returned a version below an earlier write's

Fixed. Found by an independent test of the clients: `test2-clients-repeated-delete-returns-old-version`.

**Symptom and cause.** A delete without an ID was followed by a put, another delete, a flush, and the first request again. A flush drops tombstones, so the shard took the absent key as unchanged, and repeated the first version.

**Fix.** Such a delete gets a new version. The key is absent either way, and no condition can name the version of a delete, so that is harmless for a proxy's copy too.
A 428 would refuse a plain retry whenever a flush had run.

**Cost.** None.

**Test.** `TestIdenticalDeleteAfterAFlushGetsANewVersion`.
