# Command kinds, and the replay of old formats

## The problem

A command was a struct of optional pointers, and three dispatchers each had an unsafe default. A new command got no barrier
scope and no zone confirmation. A member that did not know it skipped the unknown field and returned `StatusApplied`.

Every fix of a rule had also kept the faulty rule behind a flag that new commands always set, so that old logs would replay.
Named imports were about to delete the run table, on which the replay of old import commands depended.

## Kinds

`Command.Body` is an interface, and `wire.commandKinds` has one row for each kind. The zero row is the safe one: all keys, and a zone
confirmation. `FirstFormat` is the place for a version gate.

| Option | Outcome |
|---|---|
| A `Kind` field beside the pointers | Rejected. A command without its kind would compile, and fail only when it ran. |
| Any encodable value as the body, with the kind from a map of types | Built first, and replaced for the same reason. |
| A body with an unexported method that returns its kind | Chosen. The compiler found every caller. |

The generated decoders skip unknown fields. Tuples of a fixed length would refuse them, but commands contain records, pages and
descriptors, which must also decode from shorter, older encodings. So the decoder encodes the command again and compares. One test adds a field to every array of every kind.

| Decoding a write of 1 KiB, three alternating runs on a busy machine | Time | Allocated |
|---|---|---|
| Without the comparison | 1.0, 1.4 and 1.4 µs | 1,368 bytes |
| With it | 1.5, 2.1 and 2.3 µs | 2,648 bytes |

A member that cannot decode a committed entry stops in that group, and keeps its log. It reports no divergence, because that would close the
shard although no replica is wrong. The first version logged an error, and the test of log levels refused it: all members would log at the same moment,
and logs need no token. The event is in the metrics, the status and the debug log.

## Replay

Members have snapshots at different indexes. One has the effect of an old entry in its snapshot, and another replays it, so the replay must be exact.

| Option | Outcome |
|---|---|
| A bridge release that rotates every group | Rejected. Data of each release must open directly. |
| Take one member's state after the upgrade | Rejected. That member must replay its own log first. |
| Translate old commands to current ones | Kept for seals, catalog changes, value offloads and copy updates. For the others, each difference would be a flag in the current rules again. |
| Freeze the old rules in one package | Chosen for writes, cancellations, swaps, floors and imports. |

The hope was to keep only a list of open runs. To test that, each part of the old import logic was switched off alone, in 3,000 random traces from
the old state machine. The traces are far denser in import commands than real logs are.

| Switched off | Traces in which the version counter differs | Traces in which the number of results differs |
|---|---|---|
| The check of a swap against the run table | 2,966 | 2,914 |
| Markers of later attempts | 409 | 637 |
| Joining the parts of an import | 377 | 486 |
| The shared record of closed parts | 333 | 604 |
| Counts of attempts, which are stored as results | 299 | 2,287 |
| Prepared parts | 159 | 308 |
| Retained tombstones | 27 | 26 |
| Unconfirmed skips | 14 | 56 |
| Evicted parts | 1 | 2 |

Every part decides whether some swap is applied, or when the shard is full. What could go is everything that only a proposer or a reader sees: replies, views and the
lists of superseded objects. Two fields of the table, `Counts` and `RestoredVersion`, decide nothing. They stay, because clearing them in old
snapshots would take as many lines as updating them, and the test can then compare the table byte for byte.

A member may compact its log, or send its state, between two old entries. So the old table stays in the state and in its digest until the first command of
format 7, which ends every open import at one index on all members. `ShardMetadata.Format` records that point. A flag that is set
on loading an old snapshot would not do: a member that builds the genesis state from the cluster file would have another digest.

`ResetSource.RetainsDerivedResults` stays in a current type. A descriptor is stored again by the current program, so nothing else would tell
one of format 3 apart. Only `legacy` reads it.

## Evidence

- The repository has 24 of the traces, with snapshots at several indexes. They cover 96% of the statements of `legacy`, and 3,000 cover 98%. All match
  the old state after each command, and members from every snapshot have equal digests.
- Nine clusters of 3 to 12 processes of c3d337a were killed during writes with and without IDs and a divided import, with one node paused, and then
  started with the new program. Each had every acknowledged value and version, returned the recorded result for every acknowledged write ID, and passed `status --check`.
- The three simulator tests of unknown commands fail if the member skips the entry and the entry affects no key, as before.
