# The output of `put` could hide its outcome

**Found by** the independent test of the clients.

**Symptom.** A saved `put >/dev/full` exited with 1, and `put --json` printed no JSON for an error before the request.

**Cause.** The error of printing became the exit code, and early errors bypassed the printing.

**Fix.** The exit code describes only the write, and standard error gets the version if printing fails. Every error after the parsing of arguments prints JSON.

**Cost.** None.

**Tests.** `TestSavedWriteSucceedsIfItsOutputFails` and `TestUnsentWritePrintsJSON` in `internal/cli/data`.
