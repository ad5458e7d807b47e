# Clocks

The problem: placement times and cutoffs each came from one node's wall clock. Linearizability never used them, but the answers
of `offboard` and `exposure` did. An independent check found this by offsetting the clock of one of 5 server processes. The
simulator had stepped clocks all along, but had checked only reads and writes.

| One of 5 clocks | Before (46bfb58) | After |
|---|---|---|
| 10 min behind, on the node that serves `offboard` | Exit code 0, with 10,570 of 11,198 values unmoved | 0 of 11,211 unmoved |
| 1 h ahead during an earlier relocation | Exit code 0, with 1,590 of 11,137 unmoved | 0 of 11,120 unmoved |
| 1 h ahead during one `rotate`, then corrected | `offboard` failed; `rotate` and `node remove` timed out | All three exit with 0 |
| 1 h behind | 4 imports failed with 400 | 8 of 8 imports succeeded, 4 of them after a restart of that node |

These are single runs on one shared machine. The rejected options were reasoned about, not built.

## Options

Format version 1 was released, so no message, field or rule of the state machine could change.

| Option | Verdict |
|---|---|
| Compare epochs, not times | Needs no clock, and would be the best rule for `offboard`. But the settings have no field for an epoch of each shard, the status has no oldest epoch, and `exposure --cutoff` takes a time. |
| Wait for the watermark to pass the cutoff's epoch | Fits the format, but takes 16 epochs more, and cannot select what to relocate. |
| Clamp times in the state machine | Members of mixed releases would apply one entry differently. |
| The leader clamps times to its group's majority time | Cannot reach the references inside an imported page, and leaves cutoffs, write IDs and token expiry wrong. |
| The command line sends its own time | Moves the single clock elsewhere. |
| Only treat future times as old | Misses a time that has passed by the time of the check. Kept as a second defence, for stored data. |
| A node with a wrong clock stops | Needs the same measurement, and then turns a harmless fault into a lost node. |
| Learn the time from Raft messages | Only a leader hears a majority, and some nodes of a large cluster are in no group. |
| Each node measures a majority's time, and uses it everywhere | Chosen: one change covers every use. The rules are in [Protocol](../docs/protocol.md#cluster-time). |

## Details

- The median of the replies is wrong when correct nodes are unreachable. The bounds count a majority of the nodes that were asked.
- Replies and the write ID floor use raw wall clocks. Otherwise one wrong estimate could spread and sustain itself.
- A monotonic clock may stop while a machine is suspended, so a cutoff takes a new measurement.
- A measurement keeps its sample for 10 s, so that a starting cluster does not make 37 new handshakes a second on each node.
- An earlier release refuses the request, which tells it apart from a node that is down. With 3 of 5 nodes on 327a4cd, `offboard`
  through either release and `node replace` exited with 0.
- The steady cost is 0.3 requests a second for each node (calculated). It was not measured at full scale.

## What remains

A majority of wrong clocks still defines the time. In an 8-minute run with 34 faults, all 14 offboardings exited with 0. One
import failed while every clock was 10 min behind. One `node remove`, started while every clock was 30 min ahead and overlapping a
power loss, reached its timeout.

[A sample's result needs a confirmation](bug-minority-of-clocks-sets-time.md), and [a node without a measurement uses bounds](time-bounds.md).

Verdicts have since stopped using the cluster time: see [Recorded cutoffs](recorded-cutoffs.md).
