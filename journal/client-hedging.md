# Client hedging: two times for each attempt

## Problem

With a tenth of the nodes silent, no read out of millions may exceed 2 s, which takes about ten distinct nodes, and
p99.9 should stay under 250 ms, which takes four attempts in that time. Yet retries must not multiply the load of a
cluster that is only slow or busy.

## Options

These were compared by reasoning. Only the chosen one was built and measured.

| Option | Why not |
|---|---|
| One fixed, widening schedule | When every node takes 300 ms, each read becomes six attempts. |
| The same within a retry budget | An empty budget makes a read wait on one silent node, and miss the gate. |
| A hedge delay from p95 | At the onset a fifth of the reads need a hedge inside the cluster, so p95 rises exactly when hedges should be early. |
| Ten guaranteed attempts, also after refusals | At twice saturation, each read makes about 7.5 attempts (calculated), and the refusals use up the node. |
| No request at all during `Retry-After` | In a small cluster every node is soon excluded, and idles for a second. |

**Decision.** Each attempt has an early time, which the budget must pay for, and a latest time, which is free. The
latest times are as late as ten attempts in 2 s allow, so the first is 400 ms. The early delay follows the median.
Hedges and retries honour `Retry-After` strictly, and first attempts only when some node is free. That separates the
two cases with no detector: during an attack 90% of the nodes are free, and during an overload none is.
[docs/clients.md](../docs/clients.md) has the schedule.

## Measurements

`go test ./client -run Attack -v -count 20`, in virtual time: 40 nodes, 1,000 reads/s, 4 nodes silent for 5 s. The
others answer in 2 to 12 ms, and during the attack add one, two or three delays of 30 ms to 20%, 4% and 0.8% of reads.

| | Range over 20 runs |
|---|---|
| p99.9 of the attack's 5,000 reads, onset included | 73 to 81 ms |
| Slowest read | 78 to 127 ms |
| Hedges | 573 to 655 |
| Most requests to one silent node | 4 to 7 |
| Requests to each healthy node | 118 to 199 |

This models silence, not partial packet loss and TCP's retransmissions. The lab measures those.

Wrong guess: a call that found no free node or no budget first tried again at a constant delay, which I took to be
cheap. Against one node at four to five times saturation, the waiting calls saturated the client's eight cores, and
goodput fell to 4,940 a second (32,000 offered, one run). With those tries backing off like attempts it was 5,950 to
6,670 (28,000 offered). The connection limits changed in the same step, so this is not the gain of the back-off alone.

## HTTP library

`GOMAXPROCS=2 go test ./internal/httpapi -run '^$' -bench Read -benchtime 1x`, three runs on a shared machine:

| Client | Client µs a read |
|---|---|
| This client, on fasthttp, with hedging and a deadline | 41.0, 41.3, 41.7 |
| A bare net/http `Get`, with neither | 57.6, 60.1, 62.0 |

System calls are 41% of this client's profile. Cost was not the only reason for fasthttp. net/http resends a request
with `Idempotency-Key` on a stale connection and reports only the last result, so a 401 or a dial error could hide a
delivered attempt, and make a saved write look failed. fasthttp resends nothing with `MaxIdemponentCallAttempts: 1`.
It cannot cancel a request either, which is the desired behaviour for a losing hedge: its connection survives.

The costs are no HTTP/2 and no proxy variables, and an attempt can outlive its call by up to 10 s.
