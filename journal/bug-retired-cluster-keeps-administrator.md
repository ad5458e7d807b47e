# An offboarded administrator controlled the retired cluster

Fixed. Found by an independent test of successors (`offboarded_admin_controls_retired_cluster.py`): after `offboard` in the successor, the token changed the roster of the cluster that old apps ask first.

**Cause.** A retired cluster refused every revocation, and permitted everything else.

**Fix.** Its roster is now fixed, so no token can give it a node that directs clients elsewhere. It accepts a revocation with `--retired`, and a revocation in a successor says so.
Accepting revocations without a flag was rejected: one that went to the old cluster by mistake would exit with 0, and leave the token valid in the successor.

**Cost.** A dead node of a retired cluster cannot be replaced. Move its address to the successor instead.

**What remains.** Until the second revocation, the token reads the retired cluster's audit log and layout. The successor cannot reach that cluster.

**Test.** `TestRetiredClusterKeepsItsRosterAndAcceptsARevocationForItself`.
