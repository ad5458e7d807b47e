# The playbook did not restart an unready node first

**Found by** an independent test of upgrades.

**Symptom.** A wrong `public_listen` stopped `upgrade.yaml` at the first of 5 nodes. With the files restored, the next run asked to stop a healthy node, got "2 of 5 nodes would be down" until its timeout, and exited with 2 without a restart.
In one run, a stopped node that exited again at its start was missing from `remaining_hosts`, and the exit code was 0.

**Cause.** The playbook puts only unreachable nodes first. It offers the others in random order, and only one at a time up to 50 nodes.

**Fix.** Every node that fails `/readyz` or reports itself as not ready comes first, with the unreachable ones. At the end, the playbook waits for the restarted nodes, and lists in `remaining_hosts` those that are not ready.

**Cost.** If one never becomes ready, as under an attack, that wait takes `shiftkv_ready_attempts` requests.

**Test.** `TestPlaybookRestartsAnUnreadyNodeFirst` runs the playbook with a stub command line.
