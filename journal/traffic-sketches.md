# Traffic sketches

## Problem

An operator could not see which nodes an attack hits, nor a flood's addresses and keys. The metrics had only counts, and a refused request was never parsed.

## Design

Each public listener has four Space-Saving sketches (keys, prefixes, token IDs, addresses) of 64 items, for two periods of 5 s. They are arrays without pointers, about 95 KB in all.
`top` asks one node, which collects the 8 busiest items of each kind from every node with one `rpc.FanOut`. Nothing is sent until someone asks.

| Question | Choice | Rejected, without building it |
|---|---|---|
| Which requests? | A period starts with all of them, and halves the probability after every 512 samples. A sample has the inverse as its weight. | A fixed rate: 1 in 100 leaves a node at 37 reads/s with four samples. A fixed stride: a client can evade it. |
| Where? | Before the routes, with its own parsing of sampled requests, and wherever a connection is dropped. The fast refusal of queued handshakes now takes the address from `accept4`. | In the routes: they return before they parse a refused request. |
| Which count? | The lower bound of Space-Saving | Its usual upper bound: a flood of random keys would give innocent keys a 64th of its rate. |
| Which transport? | The peer transport | Asking each administration listener: they bind to loopback by default, and the roster lacks their addresses. |
| What is a flood? | Over 4 times the median | The mean, which the flood raises. In a cluster of 4 nodes, none can exceed 4 times the mean. |
| Unknown tokens | One item without a name | Their IDs, which are hashes of whatever a client sent |

The sketch is 50 lines of our own, because it needs weights and a fixed size.

## Cost

`BenchmarkRecordRequest`, with a new key and address in each request, on reserved cores. It leaves out the parsing of a sampled request.

| Requests/s at the node | Time for each request |
|---|---|
| 37, all sampled | 527 ns |
| 10,000 | 59 ns |
| 200,000 | 31 ns |

`BenchmarkRefusal` measures the whole server, in µs of CPU time for each request. The programs alternated. The difference is within the spread of the runs.

| | Before | After |
|---|---|---|
| Answered | 19.1, 17.4, 18.8, 19.3 | 18.7, 17.8, 18.9, 18.8 |
| Refused | 17.3, 16.8, 15.8, 17.1 | 17.1, 16.4, 17.6, 17.0 |

## A real run

40 processes had 20 reads/s each, and a Prometheus with the shipped rules. nftables dropped all input of nodes 0 and 17, and that of the public port of node 25.
One address flooded nodes 5 and 30, and later another flooded node 9. 40% of the floods read one key.

- After 3 s, `top` named nodes 0, 17, 5 and 30, the address and the key. It also named node 25 in its next run, after 45 s. A run took 1.5 s, the timeout for the silent nodes.
- It gave the first address 264 requests/s with 86 refusals, where the generator counted about 260 and 86. The second had 6,049 against 5,973, nearly all refused.
- The dashboard's queries gave the same 3 blocked and 2 flooded nodes, and 0 before the attack. Grafana was not available, so nobody has seen the panels rendered.
- `ShiftkvNodeFlooded` fired for nodes 5 and 30 within 3 minutes.
- `ShiftkvManyNodesDown` did not fire for 2 of 40 nodes, because `avg` returned 0.9500000000000001. It now compares integers, and fired within 3 minutes in a second run. A `promtool` case with 20 nodes did not reproduce the rounding, so no test covers it.
- `ShiftkvPublicURLDown` fired for nodes 0, 17 and 25 within 7 minutes.

## Limits

- No collection was run at 4,096 nodes. A report has at most about 3.5 KB, so one node receives up to 14 MB if every node has long keys.
- A block of the public port alone shows only after the predecessor's next probe, and not at all if that node is blocked too.
- A flood that the kernel drops, or that opens connections without a request and below the limits, is not counted.
