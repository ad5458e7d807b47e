# `ok-to-stop` approved the stop that ended all writes

**Found by** the independent test of the zone rule: `check-space-ok-to-stop-ignores-zones`.

**Symptom.** With zones a, a and b, it approved the third node. After that stop, 8 of 8 writes failed.

**Cause.** Only `status` applied [the rule that a write needs two zones](bug-all-copies-in-one-zone.md).

**Fix.** `ok-to-stop`, and `node replace` at the same address, apply it to the remaining nodes. If the roster itself has no further node outside the zone, `--wait` exits with 2 at once, and says what to do.

**Cost.** In such a cluster, the documented restart loop ends at that node. The operator adds a node, or stops it without approval.

**Test.** `TestStopMustLeaveAUsableNodeInASecondZone` in `internal/cli/manage`.
