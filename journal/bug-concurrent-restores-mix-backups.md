# Two restores shared a generation

Fixed. Found by an independent test of the operator's tools.

**Symptom.** Two `backup restore --overwrite` with different files started together, and exited with 0 with a mix of both.

**Cause.** Both derived the same generation, which is all that a shard knows of a restore.

**Fix.** A run claims its generation in the catalog under a random ID. The second is refused before it changes anything.

**Test.** `TestConcurrentRestoresShareNoGeneration`.
