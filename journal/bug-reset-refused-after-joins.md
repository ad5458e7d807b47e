# A group that was drawn before many joins could not be reset

**Found by** a review of the fence, and shown in the simulator.

**Symptom.** A group was drawn from 18 nodes, and 30 more joined. With 9 of the 18 lost, its reset was refused, although 39 of 48 nodes ran.

**Cause.** The fence needs majority + k of the nodes that had joined when the group was drawn. Most joins cause no rotation, so that roster counted for the rest of the epoch.

**The refusal is right.** If those 9 are only partitioned, they are half of the roster that they know, renew their leases, and go on serving. The others cannot tell that from a loss.
`TestGroupThatWasDrawnDuringJoinsNeverServesAfterItsReset` shows this on both sides of the limit, and that no accepted reset leaves the old group serving.

**Fix.** A group whose own members are too many for the fence of its roster rotates once it is 10 s old and more nodes have joined (`TestGroupOfTooFewVotersRotatesAfterJoins`).

**Cost.** While a cluster of under 39 nodes grows, its groups rotate up to every 10 s.

**Open.** A group that is lost before that rotation cannot be reset. Neither can one that is lost with about half of its roster. `backup salvage` and a restore into a new cluster remain.
`TestGroupThatIsLostDuringJoinsCanBeReset` is the expected failure.

## A larger lease quorum, tried and rejected

The argument holds only for a lease from half of the roster. The joins themselves take nothing away: the loss of 9 of 18 nodes is refused without them too.
Later nodes cannot vote instead, because the separated ones do not know them. So the lease is the only rule that can give way.

A prototype required two thirds of the roster for a lease. The fence then needed only that the nodes that do not confirm, plus k, are under two thirds of each roster.

| Test | Result with the prototype |
|---|---|
| `TestGroupThatIsLostDuringJoinsCanBeReset` | The reset is accepted. |
| `TestReadsOutlastTheLeaseWithHalfOfTheRosterOrTheSystemShard` | A read times out: without the system shard, half of the roster no longer serves. |
| `TestOldDiskOfAConfirmingNodeGivesTheOldGroupNoLease` | It accepts the reset with 7 separated nodes, which the test expects to be refused. |

That exchanges a refused reset for an outage of intact shards, which is the more common fault. It would also need a format gate, because a separated node of the previous release renews with half.
