# Packet loss

## The problem

On 256 nodes, one key at 280 writes/s and 4% loss of peer datagrams made 9% of all reads miss. An append of 16 KiB was 13
fragments, and one lost fragment lost it. Raft then rejected every later append and resent up to 64. A lost probe waited for a
heartbeat, which appends postponed by up to a second. The lagging member's barriers meanwhile fetched the same entries again.
Pages, rewrites and directory updates had the first of these faults too.

## Options

`TestLossDoesNotMultiplyPeerBytes` simulates a group of 37 with 280 writes/s of 1 KB in the log, and 500 reads/s, for 4 s. The figures
are all peer bytes over those without loss, from one seed.

| | 1% loss | 5% loss | Failed at 5% |
|---|---|---|---|
| Before | 3.13 | 2.46 | 1,067 of 2,000 reads, 841 of 1,120 writes |
| The transport resends missing fragments | 1.15 | 1.64 | 2 writes |
| That, and the rules for Raft below | 1.04 | 1.14 | 1 read, from a node that wrongly judged itself impaired (fixed since) |

Four members that lose 40% or 70% of their datagrams gave 0.91 to 0.98 in all three rows.

**The transport.** A receiver requests missing fragments by bitmap, and no more in all than the message has. So nothing is sent
without loss, and no loss rate more than doubles a message. Not built: appends of one datagram, which fix only Raft and cannot hold
an entry of 4 KiB; and acknowledgements of every datagram, which cost a wake-up each without loss.

**Raft.** These four were measured only together.

- A follower holds an append that has overtaken one that waits for a fragment. Otherwise each repair causes a rejection.
- A paused member gets its own heartbeat with each batch.
- Repeats of the same entries to one member are limited to 64 KiB/s.
- A blocked barrier names the end of its log, and gets only a commit position if it has the entries.

**Gossip** sends each descriptor as its own datagram, and at most 64 for one request. One update of 257 descriptors was 250 KB on
a stream, and a flooded node asked for it up to 20 times a second (calculated).
