# A replacement and an approved stop together took two of three nodes

**Found by** an independent test of the operator's commands.

**Symptom.** `node replace` at the same address and `ok-to-stop --wait` started together, and both passed. After the stop, reads and writes failed.

**Cause.** A [reservation](bug-ok-to-stop-is-no-lock.md) was conditional only on other reservations, and a replacement on none.

**Fix.** A replacement at an address and a change of zones raise the stop version. A replacement carries the version that its check saw, and the command checks again after a refusal.

**Cost.** A repeated check. A request to `/v1/nodes/add` without `checked_version` is not covered.

**Test.** `TestOnlyTheFirstOfAReplacementAndAReservationFromOneCheckPasses`.
