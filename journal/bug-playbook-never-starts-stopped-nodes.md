# The playbook did not start stopped nodes that a group needs

**Found by** an independent test of upgrades.

**Symptom.** With 2 of 5 nodes down, `upgrade.yaml` got "shard 0 would have 3 of 5 members active, and needs 4" until its timeout, by default 15 minutes. It exited with 2 and had started nothing, so it could not roll back either.

**Cause.** The playbook asks `ok-to-stop` also for nodes that have no process, and `checkGroupsCanSpare` refuses any member of a group that is below its maintenance quorum.

**Fix.** A node starts without an approval if its host has no process and its peers do not reach it. Both are required, so a wrong `shiftkv_pid_command` restarts no serving node.
Approving every unreachable node was rejected, because it would worsen [another bug](bug-ok-to-stop-trusts-one-view.md).

**Cost.** One more task on each host whose node is down.

**Tests.** `TestPlaybookStartsStoppedNodesThatAGroupNeeds` and `TestPlaybookRestartsNoReachableNodeWithoutAnApproval` run the playbook with a stub command line.
