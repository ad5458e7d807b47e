# Recorded histories of upgrades, archives, successors and tokens

## Problem

[An earlier check](independent-check-11.md) left out rolling upgrades, archives, successors, and the limits and prefixes of tokens.
A reader who wrote none of them recorded what clients and commands sent to real processes and got back, on 3 to 16 nodes. Commands were killed at random and repeated.

**No acknowledged write was lost, and no read was wrong.** The check found five bugs in tokens and undos. After their fixes, all of it passed at 1ca7b6dd.

## Method

Nodes are killed, singly and all at once, paused and cut off, and their packets are lost, delayed and duplicated. The checker shares no code with the product.

| Promise | Check |
|---|---|
| Earlier releases open whole | 3741562, 17a5f10 and c3d337a each write values of up to 1 MiB, deletes, imports, 13 tokens and a backup on 10 nodes, which are then killed. Every value, version, write ID and right must be the same afterwards. One node stays down for two upgrades. Backups must restore in both directions, and the tokens must work in a successor. |
| Programs for c3d337a work | Its commands, requests, configuration and JavaScript client run against both versions. Each of about 1,900 exit codes, statuses, headers, JSON fields, flags and metrics must remain, or be in the changelog. Its Go client runs across the upgrade. |
| U1, W1, W2, C1 | One linearizable history spans an upgrade to format 8, a rollback, a second upgrade and the finalization. Watches, the feed, `backup follow`, thefts, undos and offboardings run throughout. With faults, one node loses its disk, and from 5 nodes on one returns with the old program. |
| Archive | The feed must have each recorded write once, and the segments and `backup history` must equal the feed. Restored points in time must have the states of that time. The follower is killed, loses power, fills its disk, prunes, and has gaps. |
| Undo | Each undo has its own token, so the feed shows its writes. Each must directly follow a thief's change, and have the state before the theft. No forged state may remain unlisted. The owner writes and imports meanwhile, and some undos run twice at once. |
| Prefix restore | The command is paused after its start while keys are written. It must keep those, restore the rest, and change no other prefix. |
| Successor | A planned move, then a disaster from which the old cluster returns. The Go, JavaScript and Python clients and the command line must never go back, also after a kill. Tokens are created and revoked throughout. |
| Tokens | No write or listing outside the prefixes, no change by a create-only token, no deletion of a key that one covers, and at most R × (t + 2) writes in any t seconds. |

The checker reported each of 22 errors that were planted in an archive's record, 3 in a successor's, 2 in the tokens' and 1 in a point in time among gaps.

## Bugs

| Bug | Fixed in |
|---|---|
| **A revoked administrator returned in a successor.** After an import that was not final, `token revoke` of its ID exited with 0, but left no tombstone. The final import stored it. | 5bde5782 |
| **An undo restored a forged value, and exited with 0,** if `--since` was up to 3 s before the archive's start. | 787d345e |
| An administrator with a limit of 10 writes a second made 2,380 in 15 s, by creating and revoking tokens. The documented bound was 342. | e209fec7 |
| An undo did not list a key that the thief had deleted before a gap and written after it. | c90299fa |
| An administrator with `--prefix example.org` could not create a token with that flag. | 5bde5782 |

Two smaller findings: a final import left tokens marked as provisional, and the manual did not say that a restore exits with 1 if its killed predecessor had opened every shard.

## Runs

These are the totals from b3044c5d, b6a813db and 1ca7b6dd, and one upgrade at bc2952a2. Their only violations were the first bug above, and one run's missed reads, below.

| Check | Runs | Volume |
|---|---|---|
| Earlier releases | 6 | 272,372 comparisons of keys, and 3,726 write IDs |
| Upgrades | 9 | 168 replaced programs, 111 faults, 42 offboardings, 42 undos, 66,334 saved writes and 603,296 observations |
| Archives | 4 | 111 faults, 292 kills of the follower, 44 undos, 18 prefix restores, 20 points in time and 45,368 changes |
| Gaps and pruning | 3 | 66 power losses, 6 gaps and 51 points in time |
| Successors | 4 | 54 faults, 16,910 saved writes, 45,501 reads and 1,954 tests of a token |
| Tokens | 4 | 29 faults, 9,549 saved writes and 391 listings |

An undo of 8,890 overwritten keys on 4 nodes took 2.5 s at 1ca7b6dd, and up to 9.5 s in earlier runs on a busier host. No read failed meanwhile.

A1 and A4 were measured through the whole upgrade on 12 nodes, of which one was paused. No write took over 5 s.

| Commit | CPU priority | Reads over 2 s | Longest |
|---|---|---|---|
| 8c50a7eb | normal | 0 of 9,231 | 1,250 ms |
| bc2952a2 | normal | **167 of 9,111** | 5,474 ms |
| b6a813db | normal | **155 of 13,386** | 5,077 ms |
| bc2952a2 | high | 0 of 9,998 | 70 ms |
| 1ca7b6dd | high | 0 of 10,311 | 67 ms |

## What failed

- **Missed reads on an overloaded host.** Its load average was 175 to 200 on 32 cores. In the first such run, an unrelated cluster missed reads in the same seconds.
  In the second, the misses coincided with delays of 45 to 90 ms in an idle process, too few to make the run invalid. That the host caused them is likely, and not proven.
- **One run exceeded the rate limit by 13 writes without a fault.** A change of the keeper permits 20, and falls into about one such run in 25. The checker had wrongly assumed that all tokens change at the same time, and had not kept the secret that tells when.
  It now computes that time. Neither four later runs nor 48 more tokens had an excess without faults.
- **Errors of the check.** It expected under 10 nodes to recover from a restart of all but one, which the manual excludes. It took an undo's write of an imported value for a second import.
  One planted error changed nothing, because it moved a point in time within an outage.

## Not covered

Clusters above 16 nodes, zones, TLS, wrong clocks, floods, A2 and A3 during an upgrade, an archive across a shard's reset, the Ansible playbook, and the README's two commands.
Format 8 is the example of the tag `nextformat`, so the upgrades test the mechanism, and no real format.
