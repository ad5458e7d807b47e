# A restarted member stayed inactive until its group rotated

**Found by** independent tests of the core, of liveness and of the operator's tools, and by CI, where
`TestDisksAreReplacedInTurnWithoutLosingACopy` failed now and then.

| Script | How it showed |
|---|---|
| `core/crash_restarts_outpace_rotation` | 50 nodes, 5 blocked, the others restarted in turn. A group lost its majority, and reads missed 2 s. |
| `core/heartbeats_postpone_recovery` | 3 of 5 intact nodes served nothing. |
| `liveness/stalled_disk_and_restarts_stop_writes` | Writes failed for 60 s with 4 of 5 nodes healthy. |
| `access/replace_refused_after_restart` | `node replace` was refused without end. |
| `core/recovered_member_delays_rotation` | An emptied node counted as refilling for up to 63 s. |

## Cause

Every message of a leader restarted a recovering member's timer, on the assumption that a rotation would replace the member. A
group of 5 with one node down cannot rotate, and a large state rotates more slowly than nodes restart. `/readyz` did not wait for either.
In the opposite case, a member that recovered before a leader existed never told that leader of its restart, so no rotation followed.

## Fix

- A starting member asks for a heartbeat. Only the first message of a leader moves the timer, to 0.2 s later. Members that hear the same new leader thus recover together.
  The rounds, quorums, floor and fence set are unchanged: their safety never depended on when they run.
- A Raise ends the leader's term. That leader campaigns again after one round trip, and the others only after the stall timeout.
  Its rotation [continues](bug-election-discards-rotation.md).
- A Raise gets 8 s. With the old 1.5 to 3 s, a member with slow syncs would have ended a term at every attempt, and never finished.
- A member keeps reporting its restart after it has recovered. A new disk makes a group of any size rotate at once.
- `/readyz` waits until the node has recovered and caught up in each of its groups.

Rejoining within the leader's term would save the election. It was not built: it needs a new safety argument, and the leader
would have to discard delayed acknowledgements of the earlier process.

## Cost

About one election in each group that does not rotate within 0.2 s. A restarted node is ready up to about 1 s later, or 5 s with an empty disk.
While a group has fewer than majority + k running members, as with one of three zones down, that node serves but stays unready.

## Tests

`internal/sim/restarted_member_test.go`: `TestRestartedMemberRecoversWithOneElection`, `TestRecoveryWithSlowDisksEnds`,
`TestNodeIsNotReadyBeforeItsRecovery`, `TestFastRestartsFailNoRead` and `TestRecoveredMemberMakesItsGroupRotate`.
