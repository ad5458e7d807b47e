# The playbook does not restart an unready node first

**Open. Found by** an independent test of upgrades.

**Symptom.** A wrong `public_listen` stopped `upgrade.yaml` at the first of 5 nodes. With the files restored, the next run asked to stop a healthy node, got "2 of 5 nodes would be down" until its timeout, and exited with 2 without a restart.
In one run, a stopped node that exited again at its start was missing from `remaining_hosts`, and the exit code was 0.

**Cause.** The playbook puts only unreachable nodes first. It offers the others in random order, and only one at a time up to 50 nodes.

**Suggested fix, untested.** Also put the nodes that fail `/readyz` first, and list in `remaining_hosts` each node that is not ready at the end.

**Test.** `TestPlaybookRestartsAnUnreadyNodeFirst` is an expected failure. It runs the playbook with a stub command line, and does not cover `remaining_hosts`.
