# `ok-to-stop` counted a node without peer TCP as healthy

**Found by** the independent test of the operator's tools, by reading.

**Cause.** Such a node answers datagrams, so it is ready and active, but it receives no large value and no snapshot. Only `status` used its report of that fault.

**Fix.** It counts as down, and in no quorum, so other stops may be refused until the fault ends. It may be stopped itself.

**Test.** `TestNodeWithBlockedPeerTCPCountsAsDown` in `internal/cli/manage`.
