# A saved write ID was reported as failed

**Found by** the independent test of the clients: `clients/reused_write_id_reports_failed`.

**Symptom.** A repeat with the same ID and another condition got 422 with `failed`, while the ID was saved.

**Cause.** The node and both clients described the second request, but `failed` is a statement about the ID. The Go client did the same for a caller's ID with a value that is too large.

**Fix.** The 422 has `not_attempted`, and the clients report `unknown` with that cause.

**Cost.** The exit code is 6 instead of 5.

**Tests.** `TestWriteOutcomes` in `client`, and the outcome cases of `sdk/js/test/write.test.ts`.
