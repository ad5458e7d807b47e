# Adapting Chameleon

## The problem

Chameleon assumes synchronous rounds, servers that never crash, one leader that draws each phase's hash functions, and
an attacker that blocks under 1% of the servers. The job is asynchronous, crashing machines and 10%. The starting design
replaced the paper's t-store with rotating Raft groups, and made the p-store immutable. This entry records where the
implementation departs from that design, and why.

| Chameleon | shiftkv | Reason |
|---|---|---|
| Phases order writes | A Raft group for each shard, with its own epochs | Machines are asynchronous and crash |
| One leader draws all hash functions | Each group draws its successor | A single target, and all data would move at once |
| A read takes the newest copy that it finds | Only the t-store says what is current | The newest copies may be the blocked ones |
| Far copies are found by flooding a region | The record names the holders | Flooding is the read fan-out failure |
| About 156 copies | 16 | The odds for 12% down, in `internal/placement` |
| Old keys stay where the insider knows them | Relocation | Old signing keys are what readers need most |

## Departures from the starting design

**References list their holders.** The design had a seed, a bit mask of synced positions and a roster version. That
needs every past roster for as long as any object refers to it, and 16 hashes for each read. A list costs 32 bytes
against about 10, a sixth of a record. Node changes then need no special case, and a node with a new disk can tell
which copies it owes. The seed still draws the holders and names the object.

**No tickets, and no install message.** A ticket was to stop a delayed install from reviving a retired group. The
incarnation in the descriptor does that already: a later process is silent, and the same process has a newer descriptor
in its directory. So an install is just a committed descriptor, by any path, gossip included. That removed a message, a
synced acceptance and a retry loop. `internal/sim/hazard_rotation_test.go` replays a retired group's whole traffic after
restarts, power loss and old disks.

**One follow mechanism.** The design named four things: fetching committed entries, pre-copy, install and read replicas.
All four are "give me the entries after this index, or a snapshot" (`FollowRequest`).

**Elections on demand.** Reads need no leader, so an idle group sends one heartbeat a second, not ten. A follower
expects progress only while an entry is undecided or a request is waiting. The same rule replaces a flooded leader.

**No commit announcements.** etcd's Raft sends every member an empty append after each commit, half of all its
messages. They are dropped, and a barrier infers the commit instead (`journal/read-barrier.md`).

**Imports reserve no versions.** With a reservation, a conditional write that lands between the reservation and the swap
wins by version, and no order of the two operations explains both results. Now the swap is rejected if any of its keys
was written after the view, so it takes effect at its commit.

**The write ID floor may run at 1.25 times monotonic time.** At exactly 1, every outage and every handover adds to the
floor's lag for good, and the results grow without bound. To make up for the weaker limit, the floor follows the clocks
of a majority, and the retention is 19 minutes.

**A new cluster starts by recovering.** Its first descriptors name no incarnation. So creation needs no code of its own,
and every start of a cluster tests recovery. The first disk ID is a hash of the node's public key.

**A new disk is refilled.** The design left repair to relocation, once a day. The first independent check replaced five
disks in turn, as the manual allowed, and lost 105 of 200 values. See `journal/independent-check-1.md`.

## Wrong guesses

- That rotation would be the cost of this design. At 256 nodes all maintenance is 14 KB/s a node. Barriers, wake-ups and
  syncs are the cost (`journal/pacing.md`).
- That safety would be the hard part. The simulator found no wrong answer in its first 100,000 seeds. The two bugs that
  lost data were in import and in repair, and a review found both. Staying up under a flood took the most work
  (`journal/overload.md`).
