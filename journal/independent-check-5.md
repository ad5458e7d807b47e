# Independent check 5

This check was model-run, by a model that wrote none of the product. It covers the changes from 57138cc to a84a467, on four cores of a
shared machine, and repeats the recorded histories of the [fourth](independent-check-4.md) check. Real nodes gave no wrong read, lost no
acknowledged write and reported no false outcome. Two changes make calls miss deadlines that 57138cc met. One run failed A1 by one read.

## Recorded histories

| Run | Requests or calls | Answered reads | Saved | Failed | Safety violations | Planted violations detected | A1 misses |
|---|---|---|---|---|---|---|---|
| HTTP, 16 nodes, 34 faults, seed 59351 | 515,448 | 289,262 | 27,488 | 6,309 | 0 | 175 of 175 | 0 of 678 |
| HTTP, 5 nodes, 34 faults, seed 59353 | 467,521 | 298,738 | 25,732 | 5,022 | 0 | 175 of 175 | **1 of 690** |
| Go client, 3 nodes, 4 runs beside those two | 113,378 | 27,723 | 3,629 | 5,972 | 0 | 117 of 117 | |
| Go client, 3 nodes, 6 runs alone | 169,600 | 120,991 | 13,762 | 3,788 | 0 | 234 of 234 | |

The first three rows ran at once, beside builds, and saturated the cores. Most hedged reads missed 2 s during many faults, and the last
miss came up to 24.7 s after a fault, so these rows show safety only. The checker's verdict on the 5-node run is FAIL. In the second before
its A1 miss, the load generator started only 94 of about 640 reads. Run alone, the first eight faults of the same plan caused no A1 miss,
and 177 misses instead of 1,451, all at the power loss of a majority. CPU starvation is thus the probable cause.
Porcupine timed out on 13 and 16 of the 2,816 keys. No full disk made a node exit in the 16-node run.

The Go client offered 1,000 reads and 100 or 200 writes a second, while one, all or random nodes were killed or paused. Alone, it missed no
call with one node down. Its last call over 250 ms started 3.0 s after a restart of all nodes, and 0.05 s after their resumption.

## Findings

Findings 1 to 4 were measured in virtual time. A silent node accepts connections and never responds.

| | Severity | Finding | 57138cc | a84a467 |
|---|---|---|---|---|
| 1 | Medium | `SkipsHedge` also stops the retransmission of lost requests, so reads stay in progress after the network has recovered. Misses of 6,720 reads in three seeds, after all peer messages were dropped for 1 s: | 208, 4, 26 | 723, 246, 435 |
| | | The same for 1.5 s: | 581, 302, 406 | 1,389, 1,456, 1,608 |
| | | The same for 1 s on two nodes only: | 0 | 0 |
| 2 | Medium | The backoff delays a client without open connections. Of 4,000 such reads, with 5 of 50 nodes silent and the others answering in 10 ms: reads over 250 ms; p99.9 | 0; 66 ms | 37; 510 ms |
| | | Misses if the others answer in 0.6, 1.2 and 1.5 s: | 0, 0, 0 | 0, 1, 21 |
| | | Misses of 20 writes that take 3 s, after four silent nodes: | 0 | 20 |
| 3 | Low | The backoff also delays the retry after an error, which the documentation calls immediate. Next attempt after an error at 110 ms, with a second attempt pending: | | 200 ms |
| 4 | Low | A first attempt can prefer an idle node within its `Retry-After` to an already drawn node that has an attempt in progress. Share that goes to one such node of three, where the documented two further draws give 3.7%: | 0% | 18.8% |
| 5 | Low | If a server or proxy sends a second response on an idle connection, the next read returns it as its own. Seen only with a mock server. | Present | Present |

Finding 1 used the simulator with 24 nodes, groups of 15 and 40 reads a second for each node. A model client made up to ten attempts, at the
latest times or after errors. Without `SkipsHedge`, a84a467 missed 190, 2 and 19 reads. A fault of all nodes is outside the bounds of A1.

`docs/go-client.md` says that a node that has completed a handshake is not blocked, but a node that is cut off from its peers completes one.
The documented backoff times match: a new client's first attempts started at 0, 100 and 500 ms.

## The transport

A comparison with `RoundTrip` of fasthttp 1.80.0 found no difference that affects safety. A mock server on loopback sent HEAD, 304, 100, 101,
103, chunked, close-delimited, truncated and late responses, and broke connections during writes. Of 4,550 answered reads none was wrong,
none of 240 writes had a false outcome, no connection stayed open, and no pooled request kept a user value. With a planted reuse of a
connection after a timeout, the same test found 4 wrong results.

## The tests

The set is less strict in two respects, both for a client without open connections. The former versions of both tests fail on a84a467.

- With budget, a read passed nine silent nodes within 800 ms. The limit is now 1,650 ms, and the median rose from 668 to 1,489 ms.
- A reply that takes 100 ms caused one hedge. Now it causes none.

The rest is kept, and dropped dials are newly covered. Twelve of 15 mutations were detected. Four new tests fail without their change.
`TestNewClientReachesTenNodes` is an upper bound: it passes without the backoff, and fails if the backoff overrides the latest times.
No client test fails without the 750 ms limit, without the reserve of half the timeout, or if a response's `Connection: close` is ignored.
The four changes to the coordinator came without tests.

## Not tested

- Relay advice, the slot width and the admission target, beyond reading them and the runs above.
- Findings 1 to 4 on real nodes, and recovery times of the whole fault plans on cores with spare capacity.
- TLS, the race detector, real machines, floods, an informed attacker, A2 to A6, and any commit after a84a467.

## Resolution

This section is not independent of the changes. It repeats only the virtual-time tests.

| Finding | Result |
|---|---|
| Skipped hedges prolong an outage | Removed |
| The backoff delays new clients | Writes have none, and that of reads is [less steep](overload.md#cold-clients-collapsed-on-one-machine). Nine paused nodes in a row may still take 1,650 ms. |
| A first attempt prefers an idle node within its `Retry-After` | Fixed |
| The backoff delays a retry | Documented |
| Three undetected mutations | Tests added |
| An unsolicited second response is attributed to the next request | Open. It needs a faulty server or proxy. |
| One miss in the 5-node audit | Open. The audits were not repeated on idle cores. |
