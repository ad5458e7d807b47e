# A resumed token file activated secrets that a second operator had read

**Found by** an independent test of [an earlier fix](bug-resumed-token-file-activates-known-secrets.md): `check3-leads-second-operator-knows-secrets`, also with `--upgraded`.

**Symptom.** A second operator repeated a failed `token create --file --output`, failed too, and was revoked. The next repetition made the secrets in `OUTPUT.pending` valid.

**Cause.** The checkpoint named only the first attempt's token, and that of an earlier release named none.

**Fix.** Each repetition adds its token's ID to the checkpoint before its first request. No token is created once one of those was revoked without a replacement.
Requiring each to exist instead would let a mistyped token end the resumption. If the first attempt's token is unknown, every revoked token counts, except an administrator's with a replacement.

**Cost.** A checkpoint of an earlier release can rarely be resumed. The remaining rows then need a new file.
Nothing records a person who reads the file with another program, an earlier release included. `offboard` covers them, and `token revoke` does not.

**Test.** `TestTokenFileThatADepartedOperatorReadIsNotResumed`.
