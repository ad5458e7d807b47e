# The status, the health and the log revealed members

**Found by** independent check 9 (KB33, KB34, KB35).

**Cause.** Only members were awaited with a new disk, stayed refilling, or logged a failed pre-copy, an invalid state or a divergence.

**Fix.** The redacted status lists every node with a new disk, and the redacted health counts only copies. The log lines are at the debug level, and counters replace them. A divergence remains in the status. An awaited node that is reachable and has restarted since its refill is still listed, because the recovery needs it.

**Test.** `TestRedactedResponsesDoNotRevealWhichNewDiskIsAMember`, `TestOnlyTheClockWarningIsLoggedAboveDebugLevel`.
