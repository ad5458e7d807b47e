# A listener that protects its node

## Problem

At `3741562` the listener limited counts, but not processor time, and it charged memory after it had spent it. Plain HTTP clients could stop a node.

The figures are from real processes in a network namespace: three nodes with a `memory_limit` of 256 MiB, and a generator with no retries and no window.
The 32-core virtual machine had a load average of 30 to 300, so they are counts, CPU time, memory and ratios. Each is one run unless several are listed.

| Load on one node | `3741562` | Now |
|---|---|---|
| RSA-2048 handshakes at about 3 times the capacity of its one core: reads answered in 8 s | 712, 670, and none after 3 s | 2,908, 2,962 |
| 600 readers of distinct 1 MiB values: peak MiB of the node and of a peer | 1,208 and 898 | 168 and 79 |
| The same: values delivered, and misses of 601 small reads | 841 and 583 | 3,738 and 0 |
| 601 reads of 1 MiB values with a failing `If-Match`: CPU seconds | 1.82 | 0.34 |
| 12 downloads at 1 Mbit/s: misses of 1,001 reads of 10 KB | 148 | 0 |
| 300 unknown tokens a second: failures of 101 valid writes | 58 | 0, also at 3,000 a second |
| 760 HTTP/2 connections of 32 streams with a zero window: peak MiB | 378 | 101, 118, 119 |
| 800 addresses that pipeline and never read: misses of 701 reads | 701 | 0 |
| 12 puts of 1 MiB on one HTTP/2 connection, with 100 ms of delay | 4 fail, and the rest take about 140 round trips | All take about 11 |

## Processor time

When a Go process is saturated, its queue is in the scheduler and in epoll's ready list. The peers' UDP socket waits there behind thousands of client sockets,
once for each hop. Limits on concurrency never see that queue.

- **Refuse by age.** `TCP_INFO` says when the last data arrived, also for a connection in the accept queue. That is kept, as the start of a request's timeout.
  Alone it leaves a standing queue: a handshake just passes, and its request then expires.
- **A rate limit, or a controller on the scheduler's latency.** Not built. The first needs the capacity. The second would refuse during the pauses of a CPU quota.
- **Chosen: a pacer.** It admits about a millisecond of new work, waits for one pass of the network poller, and repeats. Everything else that is ready runs in between.

With the handshake load above, alternately on one core:

| | Reads answered | For each CPU second |
|---|---|---|
| No overload, in six runs of a closed loop | | 355 to 509 |
| `3741562` | 712, 670 | 78, 69 |
| Age alone | 378, 1,044 | 48, 130 |
| The pacer alone, on a core that others used too | 1,819 | 433 |
| Both | 2,908, 2,962 | 385, 381 |

Next, 6,000 connections flood one node and repeat each refused read at once. A second node needs the first for every barrier, because the third is down.

| | Median of the second node's reads, over that without the flood | Its misses of 601 |
|---|---|---|
| No pacer | 71, 209 | 123, 199 |
| A pacer that refuses every expired waiter at once | 54, 60 | 0 |
| At most 128 refusals a round, yielding with `runtime.Gosched` | 14, 30 | 0 |
| **Chosen:** the same, yielding through the poller | 5.9, 5.3, 5.8 | 0 |

So the refusals themselves were the flood, and delaying them is the only back pressure on such a client. `3741562` had 14, because it held only 768 connections,
but 42 of 61 writes through the flooded node failed there, against none now.

Wrong guess: always serving a new client first. It refused 182 of 822 handshakes of only 16 clients in a closed loop. It now applies only to a queue that cannot be served in time.

A refused handshake costs about 75 to 110 µs, estimated from a profile and from the lost goodput. A bare Go server's accept and close cost 61 µs. Refusing at the accept
would save the difference, but could not be fair by address, and idle connections could start their handshakes together later.

Eight nodes on one core, with a handshake for each read and a capacity of at least 1,000 reads/s, answered 1,066 to 1,268 in each second at 2,000, and 634 to 784 at 4,000.
At 10,000 they answered almost nothing, and the first second afterwards had no miss.

## Memory

A read now returns the size of a value over 16 KiB, and fetches it in a second step, once memory and bandwidth are reserved. A batch does that for 1 MiB at a time while
it streams its response, so it needs no limit on its total size.

| Mechanism | Load | Without | With |
|---|---|---|---|
| Flushing an HTTP/2 response inside its handler. net/http otherwise blocks after the handler, where no limit counts the stream. | The zero windows above | 290 MiB | 96 MiB |
| Its cost | HTTP/2 reads of a fake backend | 79, 82, 83 µs | 89, 91, 96 µs |
| `TCP_NOTSENT_LOWAT` | 800 connections that never read | 191 MiB in the kernel | 54 MiB |
| Lowering the limit on connections by the live heap | 6,400 HTTP/2 connections with incomplete frames | 311 MiB, 27 CPU seconds | 225 MiB, 7 CPU seconds |

The tuner of the garbage collector is gone. Its target of 30% served a gate of 80 MiB, and Go's own memory limit replaces it.

An idle TLS connection takes about 34 KB with either HTTP version. Four times a node's share of 2 million readers is 1,953 readers. With two connections each,
256 MiB held them without an eviction. With three each, it evicted about 1,000 of the 5,860, and 384 MiB none.

## Shards

A fixed share for each shard would throttle a hot one. So a request is admitted only while its client and its shard together hold no more than what stays free. That is the dynamic
threshold of Choudhury and Hahne for shared switch buffers. It was tested only in virtual time.

## A full handshake

A read with a new TLS 1.3 connection and a P-256 certificate cost 0.8 to 1.0 ms of CPU time, and with RSA-2048 2.0 to 2.8 ms. The shares of the former:

| Part | Share |
|---|---|
| X25519: a new key, and the exchange | 14% |
| ML-KEM-768 | 10% |
| The signature | 6% |
| System calls, which on loopback include the receiver's TCP work | 22% |
| Allocation, collection and stack growth | 16% |
| The key schedule, records, HTTP and the read itself | 32% |

The first four rows are the roofline, so a cold read costs 1.9 times that. They are near the hardware's limit: OpenSSL took 48 µs for X25519, where Go takes about 55, and
28 µs for the signature, against 49. Only RSA is far from it, at 0.4 ms in OpenSSL. Most of the rest is inside crypto/tls. I changed nothing: omitting ML-KEM would
save 10% and give up post-quantum secrecy for tokens, and growing the stack at once would save at most 4%.

**Sessions do not resume across nodes.** A resumed connection cost 0.68 and 0.85 ms, against 0.95 and 0.99, because TLS 1.3 still exchanges keys. It saves no round trip.
For that, all nodes would share a ticket key. An insider with that key could impersonate any node to each client whose ticket is still valid, and so receive tokens and
forge answers, and could decrypt recorded TLS 1.2 sessions. Ticket keys therefore stay in the memory of one process, and a client keeps to a few nodes instead.

## Open

- While 6,000 addresses opened connections with zero windows, about half of another address's handshakes were refused. It sent 100 a second, which made it the heaviest client.
- The pacer sees only its own process. Where nodes share a core, the coordinator's admission must limit the rest.
