# One address's many followers of a large value delayed another's

**Symptom.** One address opened 3,000 followers of a key of 1 MiB that changed every second, at a node with two processors. Another address's follower of that key had no `current` for 14.9 s.

**Cause.** Streams took turns of 64 KiB in the order of their arrival, whatever their client.

| Option | Verdict |
|---|---|
| Turns by client in `streamQueue` | It would not cover HTTP/2, whose streams have goroutines. |
| A limit on each client's large events in progress | Slow followers would stall all others behind their proxy. |
| A budget of bytes a second for each client | The node does not know its link's rate. |
| After each 64 KiB, a stream waits for a turn in a pacer, and then returns to its queue | No `current` for 5.3, 20 and 20 s in runs of 20 s with HTTP/1.1. The pacer's rounds do not wait for that queue, so the flood formed there again. |
| **The same, but a goroutine sends each turn** | Adopted. A waiting or slow stream holds nothing, and an uncontended turn costs one mutex. |

The same flood, in three alternating runs of 20 s over loopback with TLS, gave the other follower these longest times without `current`:

| Protocol | Before | After |
|---|---|---|
| HTTP/1.1 | The whole run, each time | 1.0 s, each time |
| HTTP/2 | 5.9, 4.2 and 4.0 s | 1.1, 1.1 and 1.5 s |

The turns divide processor time. TCP divides a full link by connection, as for any download.

**Test.** `TestStreamOfAnotherClientPassesAFloodOfStreams`.
