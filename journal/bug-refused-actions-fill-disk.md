# Refused actions fill the disk with audit entries

**Open. Found by** an independent test of crashes and full disks.

**Symptom.** An `admin` token with a prefix and `--rate-limit 1` repeated a refused dry run of a revocation, with one holder of 32,768 characters. `audit.log` grew by about 6 MB/s on each node.
On full file systems of 250 or 400 MiB, one or two of three nodes exited with 1, and again at their restart. Holders of 8 characters wrote 12 MiB in 90 s.

**Cause.** Each action, also a refused one, writes two entries with up to 32,768 characters of its input, each escaped to up to 6 bytes. No rate limit applies, and `audit.Log.Append` ignores the disk's reserve.

**Suggested fix, untested.** Validate before auditing, truncate a refused action's detail, and limit each token's rate of actions. While space is low, accept only revocations by unrestricted tokens.

**Test.** `TestRefusedDryRunsAddLittleToTheAuditLog` is an expected failure. It covers the size of the entries, but not their rate.
