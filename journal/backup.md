# Backup and restore

## A logical backup, not a snapshot

| Option | Verdict |
|---|---|
| Copy shard states and objects | It contains placement, and fits only the same shard count. |
| Pin each shard's page table during the backup | A snapshot of each shard, though still not across shards. It would stop garbage collection for hours. |
| Scan each shard behind read barriers | Chosen. Each key is as a read would return it, and a node keeps nothing for the backup. |

Neither of the first two was built. Restore is an import, so it has the same sort, retries and checkpoint.

## Format

Each frame is followed by the hash of all frames so far, and a summary frame ends the file. One mechanism thus finds damage,
truncation, and missing or reordered frames. The test flips every bit of a small file and truncates it at every offset.

Restore verifies and sorts in the same pass, and stores only from its own sorted copy. Verifying first and reading again
would let the file change in between. The price is temporary disk of the backup's size.

## Restoring over data

The first design restored into open shards, and accepted any cluster. An interrupted restore then answered 404 for saved keys while
`status` was healthy, and a restore revived a revoked key record without a word. Now a floor closes every shard before the first
change. Its entry counts as every key for barriers, and members check it after the barrier, so a lagging member cannot answer.

Refusing every cluster that has keys would also refuse each second run after a failure, and teach operators to always pass the flag.
So the restore compares values, and stops at the first difference. That costs one read of what is already there. The same pass limits the
checkpoint to the keys that a closed shard really has, because an old checkpoint would skip keys that have changed since.

Extra keys are kept by default, or a restore into the wrong cluster would lose everything. They are deleted by page swaps while the shard is
closed. Deleting them after it opens would leave them visible after an interruption.

`create` reads only the last kilobyte of the file that it replaces. Besides the cluster ID it compares key counts, because a nightly
backup after an accidental mass deletion would destroy the only copy. Half is an arbitrary threshold.

## Floors

The write ID floor never decreases, so a floor in the future would refuse every write until then. The node takes the earlier of
its own clock and the client's, and refuses a difference over 5 minutes. A generation may lead the clock by a day: two
restores in one minute need a lead, and without a limit one request could exhaust all 2^24 generations.

A resumed restore starts another generation instead of saving the first one. That costs one log entry a shard.

## Faults

A backup of 25,906 keys ran beside 8 writers on 16 nodes, with one node dead, a second killed and a third paused midway.
It took 8.8 s on a saturated machine. Its restore into 5 nodes was killed, and resumed while one node was killed. The result
had all 25,000 imported keys, all 777 writes acknowledged before the backup, and no value that the source lacked.

## Restoring one shard

A lost group cannot commit a seal, so something else must order its replacement. The catalog is the only other committed
state that every node follows, so the reset's descriptor is a catalog record. The options below were reasoned, not built.

- **Forcing a quorum from the survivors** keeps more data, but nobody can say which acknowledged writes it lacks.
- **Removing every old member** would take 17 nodes out of a 26-node cluster, 8 of them healthy. A minority cannot answer a
  barrier, so the rule is that less than a majority remains in the roster. [Leases](fencing.md) stop the removed nodes.
- **A flag for "restoring"** could be cleared by a delayed command of an earlier restore. A floor that holds the restored
  generation is idempotent and fenced, and the epoch already says which generation needs one.
- **The generation at bit 40 of the epoch**, as in versions, overflows a descriptor's revision (twice the epoch) in 2040. It is at bit 32.
- **The genesis page seed** would let a delayed first flush of the lost state replace the new empty page, so the seed has the epoch in it.

`node remove` waited for every shard, which made the removal and the restore wait for each other. `--lost-shard` names the shards
to skip, so that a shard that is only slow is never skipped by accident.

The first run on 26 processes failed in `node remove`: with 9 nodes dead, 8 of the 17 survivors lost requests to over 30% of their
peers, took the fault for their own, and failed `/readyz`. The check before a removal now counts the nodes that run.
