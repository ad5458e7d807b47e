# The playbook did not start stopped nodes that a group needs

**Found by** an independent test of upgrades.

**Symptom.** With 2 of 5 nodes down, `upgrade.yaml` got "shard 0 would have 3 of 5 members active, and needs 4" until its timeout, by default 15 minutes. It exited with 2 and had started nothing, so it could not roll back either.

**Cause.** The playbook asks `ok-to-stop` also for nodes that have no process, and `checkGroupsCanSpare` refuses any member of a group that is below its maintenance quorum.

**Fix.** A node starts without an approval if its host has no process and its peers do not reach it. Both are required, so a wrong `shiftkv_pid_command` restarts no serving node.
Approving every unreachable node was rejected, because it would worsen [another bug](bug-ok-to-stop-trusts-one-view.md).

**A regression of that fix,** found by an independent test of it: `--limit` without `localhost` skipped the request for the status, so the playbook installed a program on a stopped node before any check.
It now refuses such a limit (`TestPlaybookStartsNoNodeIfItsLimitSkipsTheRequestForTheStatus`).
A later test reached the same start with a revoked token, a missing command line and `--limit 127.0.0.1`, because any absence of the status counted as an outage.
The start now needs a fact that the first play sets only if the error names no refused token, untrusted certificate or missing file (`TestPlaybookStartsNoNodeIfItsTokenIsRefused`). Any other error, such as that of a wrong URL, still looks like an outage.

An untrusted certificate did too if another URL refused the connection (`playbook_untrusted_certificate`). The command line dropped the error of a misconfigured URL, so that its attempts would continue.
It now appends that error's text (`TestErrorNamesAnUntrustedCertificateBesideARefusedConnection`), and in that script the playbook installs nothing.
The cost is that the playbook also stops in a real outage, if no node answers and one URL has an untrusted certificate or gives 401, 403 or 404. Its output names that URL, which the operator must correct or omit.

**Tests.** `TestPlaybookStartsStoppedNodesThatAGroupNeeds` and `TestPlaybookRestartsNoReachableNodeWithoutAnApproval` run the playbook with a stub command line.

## Without a cluster, or without a data directory

An independent test of that fix found that the playbook still started nobody with 3 of 5 nodes down, because its first requests failed. It also needed each node's `IDENTITY`.

| Case | Evidence that the start stops nothing, besides a missing process |
|---|---|
| The status fails, because under half of the nodes can confirm the token. | No process has the lock of the node's database. A wrong URL gives the same failure, so the missing process alone would not do. |
| The data directory is missing or unused, so the node's ID is unknown. | The cluster has an unreachable node for each such host, beyond those that other hosts account for. |

The first version read the roster before the second kind of start. With 3 of 5 down and one of their directories moved aside, it started two nodes, whose groups waited for the third, and exited with 2.
The starts now need only the status, and the roster is read after them.
On 5 real nodes, the playbook exits with 0 for 2, 3 and 5 stopped nodes, and for a moved directory among 1 and 3.

**Cost.** Without a cluster, the first request takes 10 s to fail, and the program is installed before the cluster ID and the format are checked. A wrong one serves nothing and changes no data.
If both `shiftkv_data_directory` and `shiftkv_pid_command` are wrong while a node outside the run is down, a serving node can restart without an approval.

**Tests.** `TestPlaybookStartsOnlyUnlockedNodesWhileTheClusterDoesNotAnswer` and `TestPlaybookStartsANodeWithoutAnIdentityOnlyIfOneIsUnreachable`.
