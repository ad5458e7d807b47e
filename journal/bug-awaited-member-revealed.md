# The redacted status revealed an awaited member

**Found by** a review of the [fix for membership leaks](bug-membership-leaks.md) (KB33). During an outage, an unconfirmed, possibly revoked, administrator token learned one member of a group.

**Cause.** Awaited members were listed among all nodes that are unreachable or have a new disk. One that restarted after its refill is neither, so its presence in the list identified it.

**Fix.** The list has only nodes that qualify without being members. An administrator needs the others for `recover-without`, so the status names the file that proves access to the machine, and lists them once it exists.

**Cost.** One more step in that outage.

**Test.** `TestRedactedStatusDoesNotRevealARestartedAwaitedMember`, with a fake backend. The bug was not shown on real processes.
