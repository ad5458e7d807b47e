# A refused restore aborted a running one with `--overwrite`

Fixed. Found by an independent test of the restore: `check2-rotation-refused-restore-aborts-running-restore`.

**Symptom.** Both commands failed, and the cluster kept its data from before.

**Cause.** A restore that found other data took any closing run of the same backup for its own interrupted one, and reopened the shards.

**Fix.** The ID of a run with `--overwrite` has a prefix, and a refusal leaves such a run alone.

**Cost.** After an interrupted run with that flag, the shards open only with that flag or `backup abort-restore`.

**Test.** `TestRefusedRestoreDoesNotAbortARunWithOverwrite`.
