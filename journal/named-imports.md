# Named imports

## Problem

The parts of a divided import must share one start, or a late part overwrites the writes since the first. The shards inferred to which import a part belonged, from digests of its input, and took a missing record for a new import.
So every eviction, reset or late request could lose writes. 21 bug files answer that one question, the command had grown to 11 actions and the record to 23 fields, and two losses were still open:
[a refusal from before an upgrade](bug-unconfirmed-refusal-ends-import.md) and [an evicted part](bug-evicted-part-is-not-counted.md).

## Decision

The caller names the import. Only a start creates a record, and a shard without it refuses. [The protocol](../docs/protocol.md#import-runs) has five rules, 8 actions and a record of 8 fields, and the system shard takes no part.
An [earlier entry](bug-import-undoes-later-write.md) rejected an explicit start because the documented command lines would have stayed unsafe. Making `--part` without `--id` an error removes that objection.

The bug files about parts, `--earlier-input` and `--reimport` describe mechanisms and tests that no longer exist. Their schedules remain in `internal/integration/named_import_test.go`.

The options below were compared by reasoning. Only the chosen ones were built.

### A finish must tell a finished import from a lost one

A finish must fail if a shard lacks the record, and must succeed if it is repeated.

| Option | Verdict |
|---|---|
| The result of the import's ID | It expires about 19 minutes after the start, and imports take hours. It still keeps a delayed start from reopening the import, because an expired ID cannot start either. |
| Close in every shard, then delete in every shard | A repetition after the deletion cannot tell it from a reset. |
| A result under a timestamp 72 hours ahead | Such results count as evidence that the write ID floor lags. |
| A list of the last 128 finished imports | Chosen. Forgetting one gives an error, never a write. |

Each call of the Go client's `Import` is an import, and a loader would flush that list in seconds. So an import that nothing can resume checks its record and then aborts. That takes three commits, as before.

### Nothing is evicted

A fixed quota of 64 would let four tokens fill the table, and would have stopped programs with more concurrent calls. A token instead starts an import while it has fewer than remain free of 512, which is 256 for a token alone, as before.
Without eviction, a program that crashes 256 times could import nothing for 72 hours. So an import that nothing can resume expires after one idle hour, and its process renews it every 10 minutes.

### Fences stay

A fence stops the delayed requests of a failed import that stays resumable. The first version removed fences, because such requests are harmless to writes: every copy has the same start.
That was a wrong guess. An independent test ran `import --checkpoint` until it failed, and then imported corrected values. A delayed request stored the old values after the second start, so the second import skipped all three keys and exited with 0.
The previous release had promised that no request takes effect after the result, and its program could not resume a checkpoint against the new nodes either.

| Option | Verdict |
|---|---|
| Print the `import abort` command | Built first. A script that follows the released documentation does not run it. |
| Cancel the unanswered attempts | It misses a proxy's copy of an answered one. |
| Set the flag that a restore sets | A delayed resumption clears it, and a delayed suspension stops the next process. |
| Pass the start to a run with a new ID | A failure in between leaves shards with either ID, and the new one expires. |
| A least fence in the run, which never falls | Chosen. `TestDelayedRequestOfAFailedImportHidesNoKeyFromTheNext` fails without it. |

The parts of a named import share one run, so a failed part cannot stop it. Only `import finish` or `import abort` does.

A restore still suspends every import, until an explicit resumption. Otherwise a process would go on storing keys into the shards that the restore had not changed.

### What stayed

- The checkpoint compares the input's path, first 4 KiB and digest, now only locally.
- `POST /v1/import` without a run and `max_version` are documented. The previous command line and Go client still import a whole file, and resume a checkpoint.

## Results

The source outside tests and generated code shrank by about 550 lines, where 1,300 were estimated. The four subcommands, the listing and the requests that stayed account for the difference, and the old rules remain in `legacy` for replay.

`shiftkv dev` with 5 nodes, on 32 cores at a load average of 33 to 43 from other jobs. Each program ran four times, in alternating order, on a new cluster.

| Import | c3d337a | Named |
|---|---|---|
| 10 keys, median of 21 | 56, 57, 61, 69 ms | 48, 46, 47, 59 ms |
| The same with a checkpoint | 62, 59, 58, 68 ms | 43, 41, 46, 74 ms |
| 300,000 values of 64 bytes | 2.27, 2.64, 2.55, 2.78 s | 2.33, 2.64, 2.46, 2.86 s |
| 30,000 values of 1 kB | 1.83, 2.23, 1.70, 2.27 s | 1.76, 2.14, 2.10, 2.12 s |
| CPU time of the nodes for those two | 14.0 to 14.7 s | 13.4 to 14.2 s |

The command commits 3 commands in each shard instead of 4, and 2 with a checkpoint. Large imports do not differ beyond the noise.

## Tests

`TestLaterWritesWinOverNamedImports` passed 240 seeds, and its variant with resets 120. These planted bugs were run against the simulator:

| Bug | Failing seeds |
|---|---|
| No tombstone is retained | 20 of 20 |
| A repeated start moves the start | 19 of 20 |
| A finish ignores a restore | 18 of 20 |
| A finish ignores a missing record | 6 of 10 with resets |
| The end records no result | 1 of 20, because a repeated abort records it too |
| A swap does not check its run | 0 of 20, because that test rarely has a swap in progress at the end. `TestLaterWritesWinOverImportsUnderFaults` fails in 25 of 40. |

The first version of the test with resets never ended its faults, but required progress, and timed out in 2 of 20 seeds. It now bounds them as the other races do.
