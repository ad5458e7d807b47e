# The load of a partition

## Problem

A failure must not raise the load. With the [fan-outs](fan-outs.md) bounded, a partition still raised an idle node from 17 messages a second to over 300.
These are the means for each node of 128 simulated ones, in both directions, 15 to 45 s into a partition in four parts. Every node is scraped.

| Messages | Rate | Trigger |
|---|---|---|
| Barrier requests | 73 | Each barrier asked every missing member up to 12 times. |
| Pre-votes and responses | 71 | Each member campaigned about every second. |
| Lease requests and replies | 71 | Each scrape asked a sample of 128 nodes, with repeats. Nodes without a lease renewed five times as often. |
| Requests to shards, and refusals | 52 | Scrapes and comparisons of copy sequences tried a member every 250 ms. |
| Pings | 25 | An impaired node checked its health every second. |

## Changes

| Change | Where | Alone | All but this one |
|---|---|---|---|
| None | | 320 | |
| A member that no majority answers stops its barriers and campaigns, and probes one member a second. | `tstore/majority_probe.go` | 147 | 175 |
| Calls to shards that are no reads repeat from a budget that answers refill, and otherwise back off. | `groupclient/repeat_pacer.go` | 258 | 72 |
| An expired lease is renewed urgently only while a group needs it. | `lease/lease.go` | 276 | 57 |
| After a sample has failed widely, a scrape first pings 24 of its silent nodes. | `core/confirmation.go` | 289 | 58 |
| An impaired node repeats its check only shortly before the verdict expires. | `rpc/health.go` | 308 | 30 |
| The silent rounds of a fan-out earn fewer credits. | `rpc/fan_out.go` | 310 | 31 |
| All | | 30 | |

The figures are for 30 to 60 s into that partition. Suspended members make too few requests to start a health check, so the fifth change matters only under reads.

A suspended member keeps its readers until their usual timeout, so a wrong suspension costs two round trips and refuses nothing. That allows it as early as a barrier's fifth round.
Refusing the readers was rejected without a run, because each refusal makes the caller retry at once. So was a backoff for each peer in `rpc`: it bounds nothing for requests to random peers.

## Figures

`go test ./internal/sim -run NetworkFaults -v` gives these, before and after. The healthy rates are 17 and 428.

| Fault | Idle: first 5 s | To 30 s | To 60 s | Reads: first 5 s | To 10 s |
|---|---|---|---|---|---|
| Halves | 201, 107 | 132, 32 | 138, 35 | 543, 449 | 491, 373 |
| Thirds | 337, 119 | 305, 55 | 336, 41 | 497, 371 | 296, 188 |
| A tenth apart | 78, 58 | 44, 22 | 51, 23 | 479, 444 | 448, 419 |
| Thirds, with loss in one direction | 435, 168 | 389, 69 | 422, 55 | 665, 477 | 381, 218 |
| A tenth receives nothing | 155, 100 | 118, 34 | 89, 27 | 540, 501 | 453, 429 |
| The system shard is down | 77, 55 | 64, 25 | 71, 26 | 458, 431 | 449, 421 |

The last slow or failed operation ended at most 0.7 s after the fault, against 0.5 s before. At 512 nodes, 45 s in four parts cost 45 messages a second instead of 251, and at 2,048 nodes 62 instead of 379.

The first write after a block of the leader and a tenth of the nodes took the same time in 40 seeds: a median of 0.67 s on 3 nodes, and 0.72 s on 64. With 20% loss on every link and 32 nodes,
the median of 200 seeds rose from 1.32 to 1.37 s, and their 95th percentile from 2.8 to 3.2 s.

A barrier that started during a suspension at first waited for its next round after the member had resumed. After congestion that took up to 400 ms, which failed a read of 1 MiB at 1 MB/s.
It now sends its requests when the member resumes (`TestSuspendedBarrierResumesWithItsMember`).

## Polls of the roster

Each reply to a poll now starts the next request, so a poll takes a few round trips instead of seconds, and fewer overlap. With 16,384 nodes, a tenth of them and the system shard down, a node
sends 3.8 messages a second instead of 5.1, and the shortest lease is 10.4 s instead of 8.5 s.

Cancelling a poll once a peer had supplied a lease was worse: with half of 4,096 nodes down, the rate rose from 4.7 to 6.2, and the shortest lease fell from 6.5 to 3.7 s. Late polls give the newest leases.

## What remains

- An idle node's load still rises, by up to 10 times in the first 5 s, while each group finds out, and up to 4 times until the leases have expired. Those renewals keep shards serving if half of the nodes answer.
- A node that can send but not receive makes its peers run barriers whose answers it never gets.
- With `-fan-out-nodes 2048`, the budget test fails its limit on growth, because of the comparisons of copy sequences. Each runs its own barrier in an idle shard. Without any fault, the same phases cost up to 100 messages a second.
