# Revoking an early replacement of the first token spared what it had created

**Found by** an independent test of upgrades from 17a5f10.

**Symptom.** `token revoke ID` exited with 0 and revoked one token. The thief's other token still wrote.

**Cause.** Formats 1 and 2 replaced only the hash, so the replacement passes for the first token, whose ID selects no descendant.

**Fix.** The ID is compared with the cluster file's. The revocation is refused while a token remains that the replacement may have created, also if it was replaced again.
Selecting those tokens instead would revoke every child of the real first token too, because they record the same names.

**Cost.** The operator adds `--keep-created`, and decides on what `offboard` lists. A successor lacks its predecessor's cluster file, so it also refuses the real first token's ID if it has tokens from those formats.

**Test.** `TestRevocationOfAnEarlyReplacementOfTheFirstTokenSparesNoChild`.
