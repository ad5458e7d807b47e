# Fast probing finds a group within an epoch

**Open. Found by** the [probing measurements](probing.md) (KB39).

**Cause.** All reads of a 100 ms slot go to one member. An attacker who changes the blocked set several times in a slot runs a binary search for that
member, by timing its reads. It then blocks a majority, which [cannot move](bug-blocked-placement-never-moves.md).

## Attempts

Members in the attacker's best 10% of 256 simulated nodes, on three seeds. The majority is 14 of 27. The simulator has no noise, blocks at once, and the shard
is otherwise idle. Each read now has another key: with one key, a fast attacker's own reads started relays, which hid the members.

| Code | Attacker, and time for each set | 5 s | 10 s | 15 s | 30 s | 60 s |
|---|---|---|---|---|---|---|
| Unchanged | `within-slot`, 25 ms | 4–6 | 5–8 | 6–10 | 8–13 | **14–15** |
| | `within-slot`, 10 ms | 7–12 | 10–13 | **11–15** | **17–20** | **21–24** |
| | `within-slot`, 4 ms | **19–20** | **21–23** | **20–24** | **23–24** | **22–25** |
| Each read goes to two members at once | `within-slot`, 25 ms | 5–6 | 4–7 | 4–6 | 3–7 | 5–8 |
| | `within-slot`, 10 ms | 3–4 | 2–6 | 4–6 | 5–7 | 5 |
| | Random sets, counting the nodes of each slow one, 10 ms | 4–8 | 5–7 | 6–11 | 7–12 | **13–14** |

- **Two members for each read** was built and rejected. It defeats the binary search, but a simple count still found a majority on two of three seeds.
  With 10% blocked, it also raised a read's peer requests from 2.62 to 4.88, which brings [an overload](bug-overload-collapse.md) nearer.
- **Rotating early** when members keep dropping out was not built, because the first rows bound its gain. A perfect detector with the present minimum age of 10 s
  stops the attacker at 25 ms, has a margin of one member at 10 ms, and fails at 4 ms. Any moving block would trigger it on all shards, at six times the rotation traffic.
- Not tried: another member for each read of an idle shard. A shard at the specified load needs its slots to share barriers.

**On real processes,** `probing.yaml` passed on 256 nodes at `769ff14f`, seed 813. In 180 s its attacker blocked at most 8 members at once, of the 14 that it needs, and no read missed.
That attacker changes its set only every 100 ms, which is the harness's minimum. The faster ones of the table, and the one that delays packets, have still only run in the simulator.

**Test.** `TestFastProbingStaysBelowAMajorityForOneEpoch` in `internal/lab/probing` is an expected failure.
