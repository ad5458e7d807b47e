# A dead node counted as running while its replacement had its public URL

Fixed. Found by an independent test of the recovery: `check2-reset-shared-url-marks-lost-node-running`.

**Symptom.** After an interrupted `node replace`, the commands `backup salvage`, `node remove --lost-shard` and `node recover-without` refused the dead node as running.

**Cause.** The probe attributed any answer at the public URL to that node. So did `node list`.

**Rejected.** Ignoring the probe of a shared URL would miss an old node that still answers there, and has lost its peer links.

**Fix.** `/readyz` names its node in a header, which these commands compare.

**Cost.** The ID behind a public URL needs no token.

**Test.** `TestLostNodeIsNotRunningIfAnotherAnswersAtItsPublicURL`.
