# A shard closes again after its divergence was acknowledged

Open. **Found by** the last run of the scripts, `record_recovery_history`. 4ad8c08a has it too.

**Symptom.** The waived node restarted, and `cluster acknowledge-divergence` followed within 1.5 s. It exited with 0, and the shard was then diverged again, in 4 of 4 runs that logged it. One more acknowledgement opened it. No write was lost.

**Probable cause,** not traced. The acknowledgement precedes that node's [second report](generation-switch.md).

**Test.** None. The simulator did not show it with the node down at the acknowledgement, with a restart up to 2 s before it, or with a crash just after the first report. No fix was tried.
