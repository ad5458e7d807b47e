# `status --check` exited with 0 while a node's peer TCP was blocked

**Found by** the independent test of liveness, without a script.

**Symptom.** Large writes through that node failed for as long as the fault lasted, and the cluster counted as healthy.

**Cause.** Every message of the health check fitted in datagrams.

**Fix.** For a health request, each node exchanges a message that needs a stream with a random peer, and tries others for up to 1 s. If peers answer only its datagrams,
the check exits with 1. The survey of absent neighbours omits this.

**Cost.** Each health request makes every node send and receive about 160 KB.

**Test.** `TestReportNamesTheNodeWhoseStreamsAreBlocked` in `internal/sim`.
