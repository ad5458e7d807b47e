# Independent check 3

This check was model-run, by a model that wrote none of the product. It covers commits 46bfb58 to c29bf39 on one machine, and aims at what
the [first](independent-check-1.md) and [second](independent-check-2.md) checks left out: power loss, partitions, wrong clocks, slow
disks, token revocation and `node replace`. No read was wrong, and no acknowledged write was lost. One wrong clock could make `offboard`
report a false success, or block it. Both are fixed, and were rechecked.

## Method

The workload and the checker are a separate Go program that uses HTTP and the command line, and no code of this repository. It offered
640 reads a second (1,040 on 48 nodes) and 135 writes, on 2,816 keys with values of up to 1 MiB. Writes were conditional, abandoned,
duplicated, resolved and replayed at random. Imports, backups, offboardings and node changes ran in loops. The epoch was 5 s.

| Fault | Mechanism |
|---|---|
| Power loss of a minority, a majority or all | Each host is a network namespace with its own ext4 loop mount, which is shut down without a log flush. |
| Partitions, also one-way | Routing rules between the namespaces |
| Clock steps of -1 h to +1 h | A build overlay that offsets `time.Now`. The other runs used the unchanged program. |
| Slow and full disks | Repeated freezes of the file system for 0.3 to 0.6 s; files that take all free blocks |
| Old and empty disks | A bare majority writes, every host loses power, and k members of that majority lose their disks. |
| Kill, pause, a lost node key | Signals; a replacement at the same address |

The checker searches for a linearization of each key, with each backup, export and list as a read of every key. Porcupine repeats the
search on the same model. It timed out on 10 to 28 keys in each run, and agreed on the others.

Two controls show that the check can fail. In each history it detected 175 of 175 planted violations: stale reads, lost writes, visible failed
writes, false 404s, changed bytes, stale backups and repeated writes. A build that does not sync the write-ahead log failed on 263 keys after three power losses.

## Counts

| Commit | Nodes | Clock steps | Faults | Requests | Answered reads | Saved | Failed | Violations of S1 to S5 | Findings |
|---|---|---|---|---|---|---|---|---|---|
| 46bfb58 | 16 | No | 28 | 509,103 | 267,508 | 38,946 | 17,449 | 0 |  |
| 46bfb58 | 5 | Yes | 34 | 580,340 | 353,155 | 54,493 | 20,211 | 0 | 1, 3, 4 |
| e1f7765 | 16 | Yes | 34 | 590,922 | 342,404 | 55,345 | 22,087 | 0 | 1, 3, 4 |
| e1f7765 | 5 | No | 63 | 1,081,706 | 588,093 | 101,033 | 42,159 | 0 | 3 |
| 13a659c | 48 | No | 28 | 703,109 | 452,977 | 44,477 | 16,907 | 0 |  |
| 327a4cd | 16 | No | 28 | 463,388 | 266,814 | 44,835 | 17,286 | 0 |  |
| c29bf39 | 16 | Yes | 34 | 477,351 | 258,424 | 43,494 | 17,964 | 0 |  |
| c29bf39 | 5 | Yes | 34 | 456,503 | 272,738 | 46,197 | 16,272 | 0 |  |

The runs completed 691 imports, 1,298 backups, 85 offboardings, 56 additions, 40 removals and 35 replacements.
None of 40,189 writes with a revoked token was saved. Every key was readable at the end of every run. 83 writes were left unresolved
when a run reached its timeout, and the checker allows either outcome for those.

The run with 63 faults drew them at random for 1,000 s, often with a partition on top. In it, 329 write IDs still answered `saved` after 15 minutes.
A directed test emptied all 5 disks in turn, and interrupted each refill with a power loss, a partition or a full disk: 20,000 of 20,000
values were right. Another passed 31 of 31 checks of TLS, tokens, limits and exit codes.

## Findings

| | Severity | Finding | State |
|---|---|---|---|
| 1 | High | A node whose clock was 1 h ahead served one `rotate`, and stored a cutoff that nothing could lower. With every clock right again, `offboard` failed, and `rotate` and `node remove` timed out. | Fixed by d92d0bc: all three complete |
| 2 | High | `offboard` exited with 0 and left 10,570 of 11,198 values in place, when the node that served it was 10 minutes behind. With every clock right, it left 1,590 of 11,137, after one node had been 1 h ahead during a relocation. | Fixed by d92d0bc: none is left in either case |
| 3 | Medium | Repeating a same-address `node replace` after a key replacement restored the retired key, and the node could not join. With another address, the repetition was refused. | Fixed by 43802aa; the same-address case was rechecked |
| 4 | Low | One node whose clock was 1 h behind made imports fail with an explicit error. | Fixed by d92d0bc: an import failed only while all clocks were behind |
| 5 | Medium | Two of 5 nodes missed a key replacement, and then all lost power. No group could recover, and `cluster export`, the documented repair, failed: a restarted node authorizes no administrator without the system shard. Copying another node's `cluster.yaml` restored service, with nothing lost. | 9746baa documents the copy. `cluster export` still fails without a quorum. |
| 6 | Low | Over TLS, a request whose body never arrived got a TLS error instead of 408 in 3 of 4 attempts. | Fixed by 5ae57d6; not rechecked by this check |

The second case of finding 2 at first did not reproduce. With 1,200 values and 5 s epochs, often-read pages move within seconds anyway.
It needed 10,000 values that nobody reads. One guess was wrong: a node that was blocked through a whole key replacement, without a restart, rejoined unaided.

## Repeat on 16 machines

The same workload and checker then ran, not independently, at 2490bef on 16 virtual machines, with 34 faults. All 2,816 keys passed: 509,114
requests, 46,894 saved writes, and 175 of 175 planted violations detected. One import, one offboarding and one token command exited with 1.
The last missed read started at most 4.4 s after a fault ended.

## Not tested

- A physical loss of power, and a step of the kernel's clock.
- An informed attacker, floods, packet loss, and A3 to A6. With one host cut off from its peers for 10 s, no hedged read missed 2 s.
- A7 as a measurement. The runs shared six cores. In three runs of 16 nodes, the last missed read started at most 2.5 s after a fault ended.
  Beside more clusters, misses continued for up to 33 s, and one read missed after 122 s.
- More than about 48 nodes, damaged disks, a restore under faults, mixed versions, and the client libraries other than through the command line.
