# Checking histories

## Problem

The checker must decide S1 to S5 for three kinds of history: 100,000 simulator runs of about 300 operations,
one hot key with a million overlapping reads, and 90 million operations at full scale. A timeout is not a pass,
so a checker that often times out is useless.

Porcupine on the raw history of each key does not scale. Its search is exponential in the number of concurrent
operations, an unknown write is concurrent with everything after it, and each step copies a bitset of all
operations (125 KB for a million).

## Options

All histories are synthetic and valid, from `generator_test.go`. Times are for one key on a shared 32-core AMD EPYC
machine, from one run each. The last two columns start from the reduced history and leave out the time to reduce it.

| History of one key | Porcupine, unreduced | Porcupine, reduced | Frontier search, reduced |
|---|---|---|---|
| 38 operations, 15% of writes unknown (200 seeds) | 0.10 ms | 0.09 ms | 0.04 ms |
| 300 operations, same mix, denser (10 seeds) | 3 of 10 time out at 1 s | 0.5 ms | 0.26 ms |
| 10,000 operations, about 2,500 concurrent | times out at 1 s | 0.9 ms | 0.3 ms |
| 1,000,000 reads and 5,000 writes, 10% unknown | not run: the bitsets alone would need 125 GB | times out at 5 s | 28 ms |
| 20,000 operations, 70% writes, 20% of them unknown | not run | times out at 5 s | 141 ms |

The plan was to reduce, split the history at cuts, and give the pieces to Porcupine. The reduction alone is worth
three orders of magnitude on the dense histories, but the split was dropped before it was built. A hot key is never idle, and an unknown
delete stays available for ever, so the pieces are not independent: each must know how many unknown writes the
earlier ones used. Porcupine also tries operations in call order, so it spends an unknown delete at once, and
finds out thousands of steps later that a "not found" needed it. Carrying counts across cuts is already most of a
search of its own, so that search was written instead.

## Design

1. **Direct checks** (`direct.go`), in O(n log n). Values are unique and versions give the order of the writes, so
   each read is compared with its put and with the newest write that ended before it. They name the violation.
2. **Reduction** (`reduce.go`), to an equivalent history.
3. **Porcupine** (`porcupine.go`), for up to 1,024 reduced operations and 32 steps for each.
4. **Frontier search** (`frontier.go`), for the rest. It is exact, unless it reports a timeout.

The frontier search is faster on every row, and could decide all keys. Porcupine still goes first, because it is
independent, widely used code. It decided all but 448 of the 9.4 million keys in the full-scale benchmark.

### Why the reduction is exact

| Rule | Argument |
|---|---|
| Drop failed writes and reads with errors | They constrain nothing. The direct checks have shown that no read returned a failed put's value. |
| An unknown put that was read becomes a saved put with the read's version | It took effect, and at most once. |
| Keep one read of each value | The reads say that the put took effect before the first of them returned, which becomes its deadline, and that it was not replaced before the last was called, which is the read that is kept. Every other read overlaps the span between those two points. |
| Fix the order of the versioned writes | Versions only grow. |
| Drop a "not found" or a conflict whose interval contains that of an equal one | Both can use the inner one's linearization point. |
| Drop unobserved unknown writes if the key has no "not found", conflict or condition | Removing such a write from a linearization changes only the state that no remaining operation looks at. |

It is not sound to drop unobserved unknown puts in general: one can be the only explanation of a conflict.

### Why the frontier stays small

A write is linearized only when a deadline forces it, and a "not found" or a conflict as soon as the state allows.
Unknown writes of one type differ only in their call time, so they are used in call order, and three counts replace
a set. A configuration is dropped when another has the same state, no more pending operations and no greater count.

A conflict can be explained by an unknown put or by an unknown delete, so the set of undominated counts can still
grow. The search keeps the 16 cheapest configurations, and starts again with four times as many if it fails after
discarding one. Only an attempt that discarded nothing refutes a history.

## Results

`go test -bench . ./internal/history`, on the same machine under other load:

| Benchmark | Time for `Check` |
|---|---|
| 300 operations on 8 keys, 2 cores | 0.40, 0.41, 0.45 ms |
| Hot key, 1,005,000 operations reduced to 10,000, 2 cores | 265, 271, 420 ms |
| Contended key, 20,000 operations, 2 cores | 159, 168, 170 ms |
| 90 million operations on 9.4 million Zipf keys, 32 cores | 13.8 s (one run), 12.6 GiB peak with the history itself |

Each stage agrees with unreduced Porcupine, under a separately written model, on 1,000,000 random histories of up to
14 operations, three quarters of them mutated (`-reference-seeds 1000000`).

Fourteen bugs were planted in the checker, one at a time. The first tests caught twelve. They missed a reduction that
treated conflicts on different versions as equal, and a truncated frontier that claimed to be exhaustive. Each has
its own test now.

## Limits

- A put whose version nobody saw may match any greater `If-Match`, and may cause a conflict with any. The model does
  not check that such guesses are consistent with each other, or that there is an unused number between two versions.
- A delete has no value, so a "not found" is explained by any delete that could have taken effect. A failed delete that
  became visible, or an unknown one that took effect twice, is reported as a false "not found" (S2), not under S4 or S5,
  and goes unnoticed if another unknown delete can explain it.
- The frontier search is exponential in the number of concurrent saved writes without a version, such as many imports
  of one key. It then times out, and the key is inconclusive.
- A violation that only a search finds, on a key whose frontier keeps overflowing, may be reported as inconclusive.
