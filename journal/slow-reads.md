# Why a read was slow

## The problem

In a run of 4,096 nodes, one shard stalled for 4 s, and nothing showed why. [Earlier misses](bug-untraced-read-misses.md) stayed untraced too.
A coordinator sees only that its attempts are unanswered, whether the member is dead or waits for a barrier or a page.

## Design

Each node divides a read's time among a few causes (`rpc/trace.go`), and a reply carries the waits of at least 50 ms in its envelope. So nearly all replies
are as large as before. The coordinator counts a slow read by its longest wait, and the harness shows those counts beside the misses of each shard.

| Option for a read that gets no reply in time | Result |
|---|---|
| Waits in replies and refusals only | A barrier refuses after 1.5 s, which is after the coordinator's deadline. Every stalled barrier would count as a silent member. |
| Counters at members | Not built. They cannot be matched to reads, and a log line there would reveal membership. |
| A barrier that is 300 ms old notifies its readers' coordinators, by shard | Built first. A read that waited 700 ms for a page was answered by its eighth attempt, which had waited 51 ms, and counted as a silent member. Relayed reads had the same fault. |
| A member reports what a request waits for after 250 ms, and a relay after 350 ms (chosen) | All 16 scripted faults get their cause. It costs a timer for each request, and one datagram for each slow one. |

A paused coordinator would blame its peers, so the time by which a hedge timer is late counts as its own queue.

## Limits

- Of two concurrent waits, such as a barrier and a prefetch, the later one gets only the time by which it outlasts the other.
- A node sees attempts, not calls. A miss whose attempts all went to blocked nodes, or that a late generator caused, has no record.
- `disk` is a holder's read. A wait for a sync shows as `barrier`.
