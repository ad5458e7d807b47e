# An interrupted `token import` leaves open imports

Open. **Found by** an independent test of moves, `token_import_leaves_open_runs`. It shows since [a running cluster's file has its jobs](bug-forgotten-job.md#after-a-disaster).

**Symptom.** A node was killed, or the majority paused, while the command recorded the predecessor's jobs. It retried and exited with 0, but `import status` then listed 12 to 51 open imports without an owner. No data was lost, and every repeated job was refused.

**Cause.** `recordPredecessorJobs` starts and aborts each run in two commands, and each attempt has new IDs. By the code, the runs last 72 hours, and retain tombstones.

**Fix left to try.** An attempt first aborts the open runs that have no token. It was not built.

**Test.** `TestRepeatedTokenImportLeavesNoOpenRun` is the expected failure.
