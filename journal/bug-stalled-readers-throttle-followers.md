# One client's unread responses throttled all followers of a node

**Found by** an independent test of [the budget for sockets](bug-unsent-bytes-outside-memory-limit.md), on a real process. No release had the bug.

**Symptom.** One address left three responses of 16 KB unread on each of 700 connections, at a `memory_limit` of 256 MiB. Healthy followers on an idle link then got their changes late.

| Change, round trip | Median delay | After the fix | Without any budget |
|---|---|---|---|
| 16,000 bytes, 300 ms | 1.15 s | 0.48 s | 0.34 s |
| 100 KB, 150 ms | 3.8 s | 0.23 s | 0.45 s |
| 1 MB, 40 ms | 13.7 s | 0.37 s | 0.50 s |

Each figure is one run, with three changes and 20 followers.

**Cause.** From an eighth of the limit on, every event stream got the least send buffer, which allows 4 KiB in a round trip. Evictions start at a quarter, and the throttle kept the total between the two.

**Fix.** The small buffer is removed. It only kept bytes in flight from causing evictions, and [those no longer do](bug-socket-throttle-refuses-distant-readers.md).
A first attempt selected it only from the bytes of clients that receive. That passed too, but distant readers would still have throttled the followers.

**Cost.** The bytes in flight of event streams have no limit of their own. With 4,000 followers of 100 KB on a link of 500 Mbit/s, the sockets held 42 to 61 MiB in five runs, against 307 in one without any budget.
In two of the five, one follower lacked the change after 17 s. The one that was inspected had 24 retransmissions, and BBR paced it at 7 kbit/s. Whether the throttle contributes to that is not known.

**Test.** `TestStalledReadersLeaveEventStreamsTheirSendBuffer`.
