# Independent check of the safety fixes

A reader who wrote none of the fixes read the new protocol code, and forced the schedules that it suggested. Each fix below has a
test that fails when the fix is removed.

## Faults found

| Fault | Cause | Fix |
|---|---|---|
| A revoked token raised a generation and closed a shard, after `token revoke` had exited with 0 | The route confirmed the token before the body, which the client withheld. | It confirms again after the body. One test covers every action. |
| Two running processes applied different entries without a report, in 3 of 500 seeds past k | Checkpoints and group IDs were compared only within a node's current epoch. A node that skipped epochs discarded the evidence. | Nodes keep the group IDs of 32 epochs and the checkpoints of retired groups. A member that retires without a seal sends its checkpoint. |
| A restarted member with an intact disk gave up committed entries silently | The disk did not say what was applied. | The hard state has the applied checkpoint. It is written with the next entries, so it costs no sync. |
| A restart lost a report that was not committed yet | It was only in memory. | It is on the disk until the shard commits it. |
| An old disk that lacked only copies of format version 1 passed as complete | They have no receipts. | The first start on such a directory refills every shard. |
| A reference that committed after its holder's rollback listed a missing copy | The receipts of the new process hid the late one, or the refill had passed its key. | Receipts advance by 1 until the second comparison, and by 65,536 after it. That comparison repeats the ranges refilled before it. |
| A disk that returned after a temporary replacement passed as complete | Its uncommitted receipts covered those of the replacement. | The first receipt of a refilling process skips 2^26. |
| A refill of 20,000 values did not end within 60 s | Each fetch asked the refilling node first, so it became a retry, which the repeat budget limits. | It asks only the other holders. In 1.5 virtual seconds it restores all 2,000 values, instead of 338 copies. |

For late references, a second receipt for each node in the state would double that part of every transfer, and a notice to each holder
after a slow commit would double a relocation's messages. Neither was built. The larger step adds 2 to 4 bytes to an encoded receipt.

## Confirmed

- Without its guard, a leader answers a member that rejects an accepted entry with 1,924 appends in 1 s. With it there are at most 30.
- Two groups of one epoch converge and are reported. A shrunken group of format version 1 keeps its k.
- `node recover-without` is in the table of routes, and refuses a token whose revocation any answering node knows.
- Real processes: rolling old and empty disks with a crash in each refill, read through `/v1/batch`, lost nothing on 2, 4, 5 and 12 nodes.
  After an interrupted restore, a power loss and one old disk, 4 and 12 nodes answered only 503 until the restore was repeated.
- 3741562 wrote 20 nodes: 3,677 puts and deletes of up to 1 MiB, an import of 3,000 keys, tokens, a revocation and a node removal. They
  were killed during rotations. Every value, version, token and write ID was right afterwards. A smaller such cluster is now a fixture.
- The replaced tests are as strict. The test past k checks every seed that it runs, and uses batches only to reach a divergence.
- A8, A9 and the validity rule follow their definitions, and each has a test in which it fails. The harness measures only the clause
  of A10 about a shard that is down. Unit tests cover a token or a class at its limit.

## What remains

- A divergence goes unreported if no disk or process recorded the lost entries as applied, or if the other nodes no longer retain that group.
- A start checks no digest, because damage does not happen at starts. Reads, compactions and the daily relocation find it. Replacing a disk
  loses a value only if every other copy was damaged within one relocation period.
- A late reference still lists one missing copy until its relocation if it commits after the second comparison, if the rolled-back
  process had not reached its own, or if the holder restarts again before it.
- `node recover-without` accepts a revoked token if no shard answers and half of the nodes lack the revocation. With 2 nodes, one old
  disk and a blocked peer are enough. The node sees exactly what it would see had the token never been revoked.
