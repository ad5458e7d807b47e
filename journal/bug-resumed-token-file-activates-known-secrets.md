# A resumed token file activated secrets that a former operator knew

**Found by** a review of `token create --file`, as a lead, and confirmed with a real node.

**Symptom.** An operator's `token create --file --output` failed, and their token was revoked. A colleague on the same account repeated the command, which created tokens with the secrets in `OUTPUT.pending`.

**Cause.** Rows that were never committed have no tombstone, and the checkpoint did not record who generated it.

**Fix.** The checkpoint names the first attempt's token. A resumption creates no token unless that token or its replacement exists, and no relayout was requested since.
The second rule covers `offboard` of a shared token. [A later fix](bug-second-operator-knows-secrets.md) covers further attempts, and checkpoints of earlier releases.

**Cost.** A relayout for another reason, such as a doubled roster, also ends the resumption. The remaining rows then need a new file.

**Test.** `TestTokenFileOfADepartedOperatorIsNotResumed`.
