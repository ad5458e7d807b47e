# The playbook does not start stopped nodes that a group needs

**Open. Found by** an independent test of upgrades.

**Symptom.** With 2 of 5 nodes down, `upgrade.yaml` got "shard 0 would have 3 of 5 members active, and needs 4" until its timeout, by default 15 minutes. It exited with 2 and had started nothing, so it could not roll back either.

**Cause.** The playbook asks `ok-to-stop` also for nodes that have no process, and `checkGroupsCanSpare` refuses any member of a group that is below its maintenance quorum.

**Suggested fix, untested.** Start a node that has no process without an approval. Approving every unreachable node would worsen [another bug](bug-ok-to-stop-trusts-one-view.md).

**Test.** `TestPlaybookStartsStoppedNodesThatAGroupNeeds` is an expected failure. It runs the playbook with a stub command line, which gives the verdict of `safety.EvaluateStop`.
