# Recorded cutoffs

## The problem

`exposure` certified any time that the operator typed, by comparing it with placement times. Those are too late if most clocks were ahead.
Four fixes in a row tracked the corrections: [committed steps](bug-majority-of-wrong-clocks.md), [nodes that missed one](bug-write-during-clock-correction.md),
[outages](bug-unobserved-clock-step.md) and [baselines inherited across restarts](bug-rolling-reboot-hides-clock-step.md). A review counted 27 files with that logic.
It still certified falsely after slewing, which no node can see, and its outage rule could keep `relocation start --wait` from ending.
`offboard` already compared epochs, and had neither fault.

## The decision

Only a cutoff that the cluster recorded is certified, by [the order of events](../docs/protocol.md#cutoffs). Users lose the certification of a past date without moving data.
The majority measurement stays, in `internal/protocol/clustertime`: token expiry, write IDs and the advisory age need it. The rejected options below were reasoned about, not built.

| Question | Chosen | Rejected |
|---|---|---|
| What names a cutoff? | Its time, compared only for equality. The settings keep the last 16. | A catalog version needs no list, but the released `offboard` printed a time. Keeping only the last would void that time at the next `relocation start`, or when the cluster doubles. |
| What does `relocation start` select? | Epochs, after a rotation that it requests. Before that rotation, earlier epochs and the times within the current one. | Times alone bring back the skipped values of `bug-unobserved-clock-step`. Epochs alone move nothing of the current epoch while 2 of 5 nodes are down. |
| Could objects be ordered without a rotation? | No. | A request version in every reference would be exact, but changes the encoding of every page, and old data would still need the rule of epochs. |
| What does `relocation start --cutoff` do? | It is checked, and everything moves. | Selecting by that time would report success after skipping data. |
| When does a request count for a draw? | 3 s of monotonic time after the node learns of it | Waiting for the cutoff's time needed two rules for a cutoff in the future, and a leader without the cluster time never counted a request. |

A prefix has its own version and epoch, so it cannot cancel a relayout. That removed the survey of all shards before each `relocation start`, and the correction of stored cutoffs.

**Old data.** The relayout's version and epoch keep their meaning, so an offboarding of format 6 continues, and is certified by the same rule. Those of 17a5f10 and 3741562 recorded only a time.
Their data still moves by that time, and `exposure` never certifies it. The prefix's version and epoch use the stored positions of the clock step's.
They count only if that version equals `RelocationVersion`, which in format 6 marked a relocation by epochs too.

## The periodic scan

The first guess was that the scan needed no change, because a time in the future already counted as old. It counts so only until it has passed. The pages that moved after a backward step then have
the earlier times, and move a second time before the others. The table has the most values of 2,400 that had not moved one period after a step, in the simulator with one seed.
The period was 4 minutes, all values had about the same age, and the clocks went back by 30 s to 40 minutes.

| Change | Epochs of 10 s | No rotation |
|---|---|---|
| None | 989 | 1,059 |
| A time in the future is older than any other, instead of as old as the cluster | 810 | 710 |
| That, and the leader remembers such a page after its time has passed | 729 | 0 |
| Order by epoch first, alone | 0 | 1,059 |
| All three | 0 | 0 |

An age from the number of epochs, for the rule that skips young pages, changed no result and was left out. With ages spread over the period, a tenth of the values stayed whatever the step was.
That was [another bug](bug-scan-credit-lost.md).

## What remains

- While no group can rotate, a relocation selects by the times within the current epoch. `relocation start --wait` [therefore exits with 2](bug-relocation-wait-trusts-times.md), and `exposure` certifies nothing until the rotation.
  If the clocks also step back after the request, those objects wait for the rotation, for the cutoff's time, or for a new request. `--wait` then asks for one.
- A change of leader after a backward step, while no group can rotate, [can delay the scan](bug-election-delays-scan.md).
- Data that moves between a request and its rotation moves twice. That is about 3 s of work, or all of it while rotation is stalled.
