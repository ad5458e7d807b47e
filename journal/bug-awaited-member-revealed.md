# The redacted status reveals an awaited member (open)

**Found by** a review of the [fix for membership leaks](bug-membership-leaks.md) (KB33). During an outage, an unconfirmed, possibly revoked, administrator token learns one member of a group.

**Cause.** Awaited members are listed among all nodes that are unreachable or have a new disk. One that restarted after its refill is neither, so its presence in the list identifies it.

**Fix.** None was attempted. An administrator needs that ID for `recover-without`, exactly when no token can be confirmed.

**Test.** Expected failure: `TestRedactedStatusDoesNotRevealARestartedAwaitedMember`. It sets that state in a fake backend. The bug was not shown on real processes.
