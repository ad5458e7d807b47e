# Review of the recovery quorum, the harness and the listener after 46657d86

## Problem

These changes include a smaller quorum for a recovery, new freedom for the load generators, and five mechanisms that only their authors had tested.
The author of this review wrote none of them. **It found no lost write and no wrong answer,** and [no weaker test](replaced-tests.md#review-of-the-tests-that-changed-after-46657d86).

## The recovery from current members

[The rule](bug-restarts-after-zone-loss.md#second-fix-recover-from-current-members) holds by induction over the recoveries, in the order of their ends. Take a current responder that is also in the majority of an election or a commit:

| The responder | Why the invariants hold |
|---|---|
| It never forgets its vote, its entry or the Raise. | The argument for an intact member applies. |
| It forgot its part before it replied. | Its own recovery ended earlier, and restored the term and the floor. It is current only once its log has reached that floor. |
| It forgets the Raise after its reply. | Its Query starts after the election, and its incarnation is newer than the forgotten vote. So it rejects that leader, and ends that candidacy. |

A delayed or duplicated reply still describes an instant after its request. A member that has learned a seal refuses the round. A member that repeats a Raise is below its floor, so it does not count itself.
With 2, 3 or 5 members, a first recovery needs as many replies as before. The changed model has the code's conditions, but neither rotations nor asynchronous syncs.

The production group then ran random schedules of 500 steps with 2 to 7 members, and with only the new quorum. Every member could get old or empty disks.
The steps deliver parts of rounds and of elections, duplicate, reorder and drop messages, and delay syncs. They include no rotation.

| Variant | Schedules | Failed |
|---|---|---|
| The rule, in over 63,000 recoveries, 80,000 elections and 111,000 reads | 20,000 | 0 |
| One current member too few | 4,000 | 259 |
| A member below its floor counts as current | 4,000 | 90 |
| No fence set | 4,000 | 0 |

So the random search says nothing about the fence. `TestVerifiedRoundOutlastsTheRollbackOfAResponder` does fail without it.

## The harness

| Change | Can it hide a miss or lower the load? |
|---|---|
| [The handover of load](load-handover.md) | **It could.** Generators that paused in the same second all stayed paused, whatever the limit of 40%. If all did, the load stopped. That is fixed, with `TestGeneratorsThatPauseInTheSameIntervalResumeTheLoad`. |
| The same, otherwise | It hides no miss of a scheduled operation. A paused generator's keys of the sweep are not read, and under 95% of the brief's rate A3 is no gate. The report gives both figures. |
| The descriptors of zones | No. The limit applies only to an isolated zone, which the gates already left out. A dial without a socket waits as long as one whose SYNs are dropped. |
| `--keys` | It changes no gate. A result must name it, because fewer keys fit the caches better. |

## On real processes

16 nodes shared one to three cores of a busy machine. Each row is one run, unless it says otherwise.

| Mechanism | Result |
|---|---|
| [The limit on new connections](overload-onset.md) | 3,000 simultaneous watches did not start it on an idle node. Under 6,000 readers, three nodes had the short backlog, each in one of 18 samples a second apart. A node without that load and the administration listeners never had it, and 28 open watches lasted. Every read succeeded afterwards. The node with TLS on IPv6 refused handshakes, but never had the short backlog. |
| [Turns of large events](bug-watch-turns-by-stream.md) | One address opened 1,500 followers of a changing 1 MB value. Another's follower lacked `current` for at most 1.3 s with HTTP/1.1, and 1.6 s with HTTP/2. A node with 600 such followers stopped in 1.7 s. |
| [HTTP/2 while memory is short](bug-flood-closes-other-http2-connections.md) | In that flood, a node of 128 MiB ended or refused 1,111 of the followers, and answered all 684 reads of a third address. Its peak was 128 MiB. |
| [Keys of a create-only token](bug-create-only-revives-deleted-key.md) | All nodes refused the deletion at once, also after the expiry, and all permitted it after the revocation. The command line and JavaScript report `failed`, and Python `unknown` until it resolves the write. A node that was paused during the creation answered 504, and deleted nothing, in 7 of 7 tries. |

[The client's spinning mutex](large-machines.md) ran alternately with a plain one, for 256 concurrent reads. The race detector reported nothing, and every goroutine completed at least 80% as many reads as the fastest. No cgroup quota was tried.

| Client's processors and cores | CPU µs a read, spinning | Not spinning |
|---|---|---|
| 1 on 1 | 42; 45; 44 | 42; 42; 46 |
| 2 on 2 | 49; 46; 44 | 44; 45; 40 |
| 32 on 2 | 51; 53; 48 | 47; 45; 48 |

So it costs a small client up to about a tenth. That is acceptable for 26 lines that nearly double a saturated client's rate on 32 cores.

## Other defects, both fixed

- A thread that was suspended for a second between two calls could leave the backlog short until the next overload. This comes from reading, and has no test.
- If a shard did not confirm a create-only token, the error was a bare 503, although the token was stored and prevented deletions.
