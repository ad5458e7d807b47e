# Clients that did not read filled the kernel's memory beyond `memory_limit`

**Partly open**: see "What remains".

**Found by** a test of followers that stop reading.

**Symptom.** 5,000 such followers held 325 MiB in the sockets of a node with a `memory_limit` of 256 MiB. The default limit leaves only a third as much for the kernel.

**Cause.** A socket takes 64 KiB of unsent bytes and one more packet, without blocking a write, and keeps them after its close. It also takes 128 KiB of input that nobody reads. No budget counted any of these.

**Fix.** Each write, and each input that may stay unread, is charged to a budget. When the charges reach it, `SO_MEMINFO` replaces them with the true sizes.

- From an eighth of the limit on, an event stream or a socket with a closed receive window accepts 4 KiB, and the next only once it has sent those.
- When unread input and the bytes behind closed windows exceed a quarter, the node resets the connections with the oldest of those.
- A closed connection stays in the table until its response has left.

| Option | Result |
|---|---|
| Count the connections whose writes block | Not built. Three responses of 16 KB block no write. |
| Let writes wait for the budget | Not built. 250 stalled connections would then delay every large read. |
| Throttle only the unsent bytes | On a full link of 500 Mbit/s, the bytes in flight cost 311 and 406 of 4,000 healthy followers their connections. Bytes in flight now cause no eviction. |
| Give event streams the least send buffer | It prevented those evictions, but [delayed healthy followers](bug-stalled-readers-throttle-followers.md). Removed. |
| Throttle and evict every socket | It bounded all bytes, but [refused distant readers](bug-socket-throttle-refuses-distant-readers.md). Removed. |

**Measurement.** One node of 256 MiB, and 5,000 addresses, in one run each. `ss` sampled the sockets once a second. The kernel enforced no limit. These runs had the last two options.

| Each connection | MiB in sockets before | After | Peak MiB of the process before | After |
|---|---|---|---|---|
| 12 unread values of 16 KB | 546 | 42 | 178 | 202 |
| 3 such values | 387 | 44 | 90 | 198 |
| The same, and `Connection: close` | 387 | 40 | 93 | 200 |
| An unread watch of 100 KB | 546 | 41 | 178 | 214 |
| A watch, and then 200 KB of input | 619 | 71 | 95 | 97 |

**Cost.** The blocked responses now wait in the process, so its guard acts sooner: in two of those floods, new connections were refused for the first second, which before took 6,400 connections.
A throttled node needs more system calls: 4,000 followers of 100 KB on loopback took 3.3 s of processor time instead of 2.4. Small reads and reads of 1 MB showed no difference beyond the noise.
Input is measured every 100 ms, so it can exceed the budget by what the link delivers in that time. A closed socket with up to 8 KiB is limited only by the kernel's `tcp_max_orphans`. The budget needs Linux.

**What remains.** Bytes for a client whose window is open are not limited, and those behind a closed one only after half a second. The node cannot tell such a client from a distant reader.
Without the last two options, 5,000 connections each left 16 values of 16 KB unread, at about 1,200 new connections a second, in one run each:

| Receive buffer of the clients | Peak MiB in sockets | MiB after the last connection |
|---|---|---|
| 2 KiB | 42 | 42 |
| Default | 95, and 333 without the budget | 63, and 330 without the budget |

A faster flood reaches a higher peak. `TestBytesForOpenWindowsFitBesideTheMemoryLimit` is an expected failure.

**Tests.** `TestUnsentBytesFitBesideTheMemoryLimit`, `TestClientsThatStopReadingAreEvictedAboveTheBudget`, `TestUnreadInputFitsBesideTheMemoryLimit` and `TestClosedConnectionLeavesTheTableOnceItsResponseIsSent`.
