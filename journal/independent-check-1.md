# Independent check 1

A model that wrote none of the product checked commit 674014a, and then commit 74d7690, which has the first
fixes and a new barrier. Random faults produced no wrong answer. Code review found two ways to lose acknowledged
data within the stated bounds, and both were reproduced.

## Promises checked

| Promise | Result at 674014a |
|---|---|
| S1: a read returns bytes written to that key, "not found" or an error | Held |
| S2: each key is linearizable, with deletes, preconditions, HEAD and 304; versions grow | Held within the bounds. See findings 1 and 3. |
| S3: an acknowledged write survives restarts, and k old, empty or damaged disks in a group | Broken: findings 1 and 2 |
| S4: a write reported `failed` is never visible | Held, apart from finding 5a |
| S5: a write ID takes effect at most once, and resolves for 15 minutes | At most once held. The duration did not: finding 4. |
| Keys of 1 to 1,024 arbitrary bytes and values of 0 bytes to 1 MiB round-trip | Held |
| The documented statuses, outcomes, headers and exit codes | Held, apart from finding 5 |
| Detected damage exits with 78, and wiped disks never come back as an empty store | Held |
| `dev` resumes a directory, refuses a contradicting flag, restarts no node, and ends its nodes | Held |

## Method

The workload, recorder and checker are separate Python programs that use plain HTTP and no code of this repository.
Sixteen closed-loop clients used 23 hot keys (NUL, invalid UTF-8, `..`, CRLF, 1,024 bytes) and 1,200 cold keys. They sent
conditional puts and deletes, closed the connection on 15% of first attempts, retried and resolved on other nodes, and
replayed old write IDs. At the end they resolved every open write and read every key.

Faults were SIGKILL of a minority, a majority or all nodes, SIGTERM, SIGSTOP and repeated restarts. Disks were emptied,
replaced by an old copy, or had one Pebble file corrupted, truncated or deleted; the first two also with all nodes killed. Each fault
was followed by a wait for two rotations of every shard.

Versions fix the order of a key's writes, so the checker gives every read and every 412 the earliest state that real
time allows, and reports an operation that has none. In a mutated history it detected a stale read, changed bytes,
a visible failed write, and 9 of 10 reads changed to 404 (a 404 is legal beside a concurrent delete).

## Counts

| Commit | Nodes | Epoch, relocation | Disks a fault | Faults | Requests | Answered reads | Saved | Failed | Violations |
|---|---|---|---|---|---|---|---|---|---|
| 674014a | 1, 3, 5, 7, 16 | 1 s, 8 s | k | 159 | 494,983 | 295,373 | 32,645 | 25,490 | 0 |
| 674014a | 1, 3, 5, 7, 16 | 1 s, 8 s | k | 121 | 314,174 | 202,061 | 19,007 | 14,660 | 0 |
| 74d7690 | 3, 5, 7 | 100 ms, 1 s | k | 75 | 131,909 | 78,564 | 9,170 | 7,158 | 0 |
| 674014a; 74d7690 for 16 | 3, 5, 7, 16 | 1 s, 8 s | k + 1 | 48 | 183,916 | 90,989 | 17,324 | 11,406 | 0 |

The first row is weaker evidence: the final resolution timed out with 15,637 writes open, and the checker skips
preconditions and some reads on a key with an open write. The second row repeats it with a longer timeout and none open.
Every key was readable at the end of every run, except on 3 nodes past the bound, where at least 48 keys still returned 503.
Directed tests added 77 HTTP checks, 18 raw requests with unusual or invalid framing, and 20 CLI commands.

## Findings

| | Severity | Finding | State at 74d7690 |
|---|---|---|---|
| 1 | High | The duplicate of a committed import swap looks rejected once its page has changed. The retry reuses the value's reference, also lists it as superseded, and deletes every copy after acknowledging. Reproduced in the simulator with one dropped reply and one concurrent import. | Fixed; the reproduction passes |
| 2 | High | An emptied node did not get its copies back. Replacing each disk in turn, waiting for a healthy status as the manual says, made 105 of 200 values unreadable on 5 nodes and 104 on 7, with the default relocation period. `status --check` exited 0. | Partly fixed: 200 of 200 readable on 5 nodes, but `status` does not report a running refill |
| 3 | Medium | Below 5 nodes k is 0, but the manual says that an old copy needs no action. On 3 nodes one old copy, with one other node down during a write, lost that write and reused its version for other bytes. | Open |
| 4 | Low | Retention counts from the time in the write ID. A write saved under an ID aged 18 min 50 s resolved as `expired` 13 s later. | Not rechecked |
| 5a | Medium | `resolve` maps an unpaired surrogate escape to U+FFFD, so it answers `failed` for another key than the saved one. | Not rechecked |
| 5b | Low | `PUT /v1/kv/q?` writes `q`. `Transfer-Encoding: identity` without a length saves an empty value. Without a majority, `status --check` exited 3 instead of 2, and `/readyz` stayed 200. | Not rechecked |
| 5c | Low | From review only: a write never gets `shard-full`, and the Go client's fallback to resolve can report a reused ID as saved. | Not rechecked |
| 6 | Low | With 100 ms epochs on 3 nodes, 1,986 reads got an immediate 503 in bursts around restarts. The cause was not traced. | Found there |

The random runs missed finding 2 because their short relocation period replaces lost copies within seconds. Fault tests
need a case with the default period. Far past the bound, deleting the write-ahead log of all 3 nodes gave a 404 for a
saved key and no error: a missing log is indistinguishable from an old disk.

## Review without a finding

No counterexample was found for: incarnations in place of tickets, install by descriptor, commit inference from barrier
replies (both versions), applying the log through a known seal, the term-less `MsgSnap`, the vote fence with asynchronous
writes, deletion of late copies by the putter, the watermark, or the speed of the write ID floor. This is reading, not
proof, and it relied on prior knowledge of etcd raft: the library's source was not opened.

## Not tested

- Power loss. SIGKILL keeps the page cache, so a missing fsync would not show.
- Network loss, partitions, floods, wrong clocks, full disks, TLS and HTTP/2.
- More than 16 nodes. Groups then differ from the roster, and relays and read replicas start; those were only reviewed.
- The promises A1 to A7. The host was overloaded, so no latency is reported.
- A whole 15-minute retention period, token management, list, backup, and import over HTTP.
