# Refused actions filled the disk with audit entries

**Found by** an independent test of crashes and full disks.

**Symptom.** An `admin` token with a prefix and `--rate-limit 1` repeated a refused dry run of a revocation, with one holder of 32,768 characters. `audit.log` grew by about 6 MB/s on each node.
On full file systems of 250 or 400 MiB, one or two of three nodes exited with 1, and again at their restart. Holders of 8 characters wrote 12 MiB in 90 s.

**Cause.** Each action, also a refused one, wrote two entries with up to 32,768 characters of its input, each escaped to up to 6 bytes. No rate limit applied, and `audit.Log.Append` ignores the disk's reserve.

**Fix.** A [delegation](delegation-limits.md) has 16 MiB a day on each node for its bodies and audit entries. Its parameters are cut to 1,024 characters, and a holder of over 800 bytes is refused.

**Cost.** A thief can use up the budget of their own delegation. Its other administrators then need a token without a prefix.

**Tests.** `TestRefusedDryRunsAddLittleToTheAuditLog`, `TestDelegationCannotExceedItsDailyBudget`.
