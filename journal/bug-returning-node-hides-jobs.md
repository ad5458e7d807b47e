# A node that had missed the finalization denied that jobs exist

Fixed. It was found by an independent test of the upgrade: `returning_node_hides_jobs`, in 7 of 8 runs.

**Symptom.** The repetition of a killed import reached a node within 100 ms of its start. It ran as a new import, overwrote a later write, and exited with 0.

**Cause.** The node took `records_jobs` from its cached status before the listing, through which it learned of format 8. The listing had also asked for no finished jobs.

**Fix.** A member answers no message of an earlier format, so a listing that succeeds leaves the node with the shards' format. The node lists again if its format has changed meanwhile, and reads that format afterwards.

**Test.** `TestNodeThatMissedTheFinalizationListsTheFinishedJobs`. The script passed 4 of 4 runs.
