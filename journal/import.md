# Bulk import and listing

[Named imports](named-imports.md) describes how an import keeps later writes today.

All figures are from `shiftkv dev` on 8 cores at the lowest priority, with a load average of 140 to 350 on the machine.
The nodes got about two cores in all. Ratios and CPU times mean more than the rates.

## The cost is pages, so the client sorts

An import rewrites every page that it touches. With 30,000 small keys on 16 nodes, adding 3,000 scattered keys took
54 s in random order and 8 s sorted by (shard, key), one run of each: a 100 s limit cut off the planned repeats. The gap
grows with the data, since an unsorted request approaches one page for each key.

| Option | Verdict |
|---|---|
| `lanrat/extsort` | Read, not used. It bounds a chunk by record count, and values range from 0 to 1 MiB. Its single output would serialize the shards. |
| Sort (key, offset) and read each line again | Not built. It needs a twentieth of the temporary disk, but 200 million random reads, and no standard input. |
| Sorted runs with a segment for each shard | Chosen. One sequential write, and any number of shards merge independently. |

Parsing and sorting 1,000,000 lines of 1 kB took 11.2 s (4.4 s user, 6.1 s system) in one thread, which is 200 times
less CPU than the nodes spend, so it was left alone. Peak memory was 562 MiB with a 256 MiB buffer: the garbage
collector lets parse garbage grow to the size of the live buffer.

Reading everything first has a second use: a malformed line stops the import before it has stored anything.

## A request has bounded time

The server cannot tell in advance whether 4,096 keys are one page or 4,096. A timeout with the same retry would never
finish. So it works in steps sized by the previous step's speed, starts none after 4 s, and returns how many leading
entries are complete. The same answer lets a token's rate limit count keys without refusing large batches forever.

## Retries were not harmless

The first version treated an import as idempotent, because a retry stores the same bytes. That is wrong. An attempt at
a paused node resumes after its retry has succeeded, takes a fresh view, and overwrites a write that was acknowledged
in between. A deadline would put a clock into a safety argument. A ceiling on the version to overwrite misses deletes,
because pages drop tombstones. Now each attempt has an ID, and a retry first commits the cancellation of every attempt
with an unknown outcome. `TestDelayedImportAttemptCannotOverwriteLaterWrite` replays the case.

## Memory

A node admits two import requests of 1 MiB, and a third for another token. With 1 kB values nodes peaked at 47 MiB.
With 1 MiB values through one node it peaked at 114 MiB, and nodes that only held copies at up to 107 MiB, so there is no
room for larger or more requests.

## Faults

25,000 keys of 1 kB on 16 nodes with 5 s epochs and 8 live writers, one node killed and one paused for 28 s: the import took
39 s, and an export had every imported key and all 981 acknowledged live writes. Imports are not hedged, so a paused node
costs a shard the attempt timeout of 20 s. Scans are idempotent, and hedge after 1 s.

## JSON

`encoding/json` replaces invalid UTF-8 and unpaired surrogates, and matches names in any case, so it could store a
key that the file does not name. The strict `go-json-experiment/json` rejects those. Of 37 mechanically altered copies of
a sample (encodings, line endings, wrappers), none was misread. Seven were rejected with their line number, among them
a JSON array, comments and bare CR line endings.

## Listing

A page in global order needs every shard. Asking each for the whole limit would cost shards × limit keys, so each is asked
for twice its even share plus 8, and only the shards that could still hold a smaller key are asked again. Runs of empty
pages could make that unbounded, so a request stops after 16 rounds, with a cursor just below the least unscanned key.

## Speed of the final design

Measured with `shiftkv dev` and `shiftkv import`, on 8 cores of an AMD EPYC that other jobs were saturating. The
nodes got about two cores in all, so CPU time predicts a real cluster better than the rates do.

| Nodes and copies | Input | Keys/s | CPU of all nodes, a key | Peak memory of a node |
|---|---|---|---|---|
| 8 | 40,000 values of 1 kB | 1,900 | 0.7 ms | 46 MiB |
| 16 | 40,000 values of 1 kB, 3 runs | 590 to 820 | 2.2 to 2.4 ms | 47 MiB |
| 16 | 300,000 values of 64 bytes | 14,800 | 0.22 ms | 62 MiB |
| 16 | 60 values of 1 MiB, through one node | 2.3 | 780 ms | 114 MiB |

The client parses and sorts a million lines of 1 kB in 11 s. By extrapolation, 200 million such keys cost the nodes
about 125 core-hours, and a client under 40 minutes before it sends the first key.

## Live writes

A retry or a resumed run stored a batch again, over writes that were acknowledged after its first attempt. The command now reads each
shard's version counter before its first key, keeps it in the checkpoint, and skips keys with a greater version. That costs one request a shard.

What remains:

- **A deleted key returns.** A flush drops tombstones, so no node can tell a deleted key from a new one. Keeping them would keep every
  deleted key's name and space forever. The import counts such keys as created.
- **The counts omit a failed attempt's keys.** The retry finds their new values. Exact counts would need the old values, or a result for each key.
- **A killed import's last requests may still commit**, like any write whose client is gone. They overwrite no later value.
- **`Client.Import` alone** takes keys of any shards, so it has no single counter. Within one call, a retry may overwrite a concurrent write,
  unless the caller sets `MaxVersion`.
- **An export to a pipe cannot be taken back**, so only its exit code says that it is complete. A backup has a summary for that.

With 16 copies, a key of 1 kB cost the nodes about 2.3 ms of CPU time. That figure precedes the [faster imports](bulk-speed.md), and was not measured again.
