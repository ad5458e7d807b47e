# Keeping to the memory limit

The listener's budgets followed `memory_limit`, but HTTP/2 floods still took a node with a limit of 256 MiB to 293, and the queues for peers and the disk had fixed sizes.
Each figure is the peak resident MiB of one run of real processes on a busy machine.

## Closed HTTP/2 connections

| Consecutive floods of one node | Before | After |
|---|---|---|
| 6,000 connections with zero windows | 226 | 101 |
| 200 that send pings | 224 | 78 |
| 200 that reset streams | 260 | 50 |
| 2,000 that reset streams | 545, and rising | 59 |

Wrong guess: resets allocate faster than the guard evicts. The metrics showed a heap of 180 MiB with one connection and 60 goroutines. When net/http of Go 1.26 ends
a connection, it stops the idle timer and then closes the streams, and closing the last stream restarts that timer. It keeps the connection and its queued requests for 60 s,
so each eviction freed nothing. The connection table now applies the idle timeout. The price is that an idle connection closes without a GOAWAY frame.

## Queues

| Queue | Before | Now |
|---|---|---|
| The event loop's | 1,024 tasks, each a whole stream message or eight values | Also 8 MiB. Producers block, those of large tasks first. |
| Outbound streams | 192 MiB | A quarter of the limit |
| Inbound streams | 96 MiB, and then the stream closed | An eighth, and then the sender waits |
| Frames | 131,072, or 167 MiB | A sixth |
| Disk writes | An exit at 256 MiB | An exit above a quarter, if a commit also takes 2 s |

| Load | Before | After |
|---|---|---|
| 64 writers of 1 MiB through one of 20 nodes | 273 | 223; 133 once holders passed large values on |
| The same, and then 600 readers, with a limit of 128 MiB | | 105 to 110 |
| 48 such writers and 256 small ones on 3 nodes, where each sync of one node takes 1 s | 229 | 190 |
| The same with a sync that hangs | | 139. That node answered 1,061 of 1,101 reads, and refused the others. |

## Open

- The budgets were separate, and [added up to more than the limit](bug-memory-budgets-exceed-limit.md). [The exit](bug-full-write-queue-stops-node.md) is gone too.
- The number of streams is still limited only to 1,024 in each direction, whatever their TLS buffers take.
- The loop's queue and the outbound streams could together explain the 1.2 GiB seen once at 4,096 nodes. That run was not repeated.
