# The fan-out of a write on a busy link

## The problem

In a retry storm, one link stayed full for 25 s after the reads had been shed. `TestMeasureSlowHosts` now lists the datagrams of its busiest host, which confirmed that this is a leader's.
Its appends rose from 0.55 to 1.7 datagrams for each read. Three rules counted on fixed times that a queue exceeds:

- While an entry was undecided, every member got a heartbeat each 100 ms. Its response caused a probe, and that another response.
- After a loss or an election, each response to a heartbeat made Raft send the same entries again, behind their first copy.
- Batches left at their normal interval, each with a response from every member.

Once those were bounded, three more causes showed. Every blocked barrier of a lagging member fetched the same entries. Members that returned together got their missing entries at once.
And a new leader appended every value that had waited for its election in one batch, which overflowed its link and caused the next election.

## The rules

| Rule | Code | Test, and its result without the rule |
|---|---|---|
| [A hedged write appends its value once.](bug-hedged-writes-repeat-values.md) | `repeated_writes.go` | |
| Until an append exceeds its measured timeout, that member gets no repeat, probe or heartbeat. A large group's batch waits while the last commit is late, and lingers for three times the latency. | `append_timing.go` | `TestQueuesDoNotRaiseTheCostOfReplication`: 3,920 Raft messages instead of 992, with 60 ms of delay |
| About √n members forward each append, from format 8 on. | `append_tree.go` | `TestLeaderSendsAThirdOfTheCopiesOfAnAppend`: the leader sends 4.0 MB instead of 1.0 |
| A member asks for an entry once in a round trip. | `readers.go` | `TestBarriersBehindAQueueFetchAnEntryOnce`: 33 replies instead of 10 |
| Committed entries for a lagging member pass [the window of writes](bulk-window.md). | `append_timing.go` | `TestCatchUpOfReturnedMembersYieldsToTheLeadersLink`: a queue of 215 to 300 ms instead of 50 to 60 |
| Undecided values are limited by the square of the recent peak of the node's queue delay, also during an election. Further ones are refused, and no node repeats them. | `proposals.go` | `TestLeaderRefusesTheValuesThatItsLinkCannotCarry`: 3,700 to 5,700 drops instead of none, and 22 to 196 of 2,000 writes saved |
| A relay diverts values to the p-store only while its own round trips do not queue. | `inline_budget.go` | None of its own |

## Measurements

All are from `TestMeasureSlowHosts`, with 64 nodes, groups of 37, and `-hosts.nodes-per-host 4 -hosts.stored 30000 -hosts.packet-rate 1900`, and pauses of up to 40 ms for 14% of the time.
A seed has about 75,000 reads and 2,500 writes. A storm either starts or does not, so only large differences count. Other changes landed between the tables.

**Timing,** seeds 1 to 4, without the windows:

| Variant | Missed reads | Datagrams of appends for each read |
|---|---|---|
| The value once, and nothing else | 81,140 | 1.75 |
| The timeout alone | 31,100 | 1.39 |
| A batch waits for a late commit, alone | 14,140 | 1.39 |
| Both | 4,935 | 1.29 |
| Also longer batches. The landed form of these three missed about 9,800. | 6 | 1.23 |

**Spreading,** seeds 1 to 8, with those three rules:

| Variant | Missed reads | Busiest host while healthy, packets/s a node | Kept |
|---|---|---|---|
| No writes at all | 4,454 | 680 to 1,020 | |
| The leader sends every copy | 26,670 | 1,040 to 1,550 | Before the finalization |
| **Members forward** | 14,978 | 800 to 1,080 | Yes |
| Every value by reference (`FreshValueSize` of 1) | 35,075 | 930 to 1,270 | No. Each hedge stores 16 more copies, and the mean link carries 7% more. |

**Four times the writes,** seeds 11 to 14, format 7. The busiest host would need 2,600 packets/s, and has 1,630. Each row adds to the one before, except the fourth.

| Variant | Missed reads | Saved writes, of about 40,000 |
|---|---|---|
| No limit on values | 120,887 | 10,519 |
| A limit of 250 KiB of copies at 60 ms | 70,498 | 13,996 |
| No diversion to the p-store at all | 15,123 | 12,469 |
| Instead, diversion only without congestion, and the paced catch-up | 31,572 | 15,038 |
| The limit also during elections | 8,348 | 18,092 |

The catch-up was a wrong guess for these storms, which began at an election. It has only its own test.
250 KiB refused 11 to 18% of the writes on processors that were 85% busy, and failed `TestWritesRecoverWithinTenSecondsAfterAnOverload`. 500 KiB passed that, but overflowed a link between two batches, until the limit followed the peak of the delay. 800 KiB still overflowed it.

Two variants gained nothing, and were not committed. A leader that sent no entry to a barrier while its append was in transit had 0.076 datagrams of such replies for each read, against 0.080.
Storing a refused value by reference missed 16,387 reads against 12,375 for a refusal, and saved fewer writes.

**The result,** on seeds 21 to 24, which had not been used:

| | Missed reads of each seed | Saved writes |
|---|---|---|
| Format 8 | 0; 1,010; 0; 283 | Nearly all |
| Format 7 | 844; 1,293; 0; 497 | Nearly all |
| Format 8, four times the writes | 3; 5,444; 0; 1,293 | 63% |
| Format 7, four times the writes | 2,676; 1,967; 2,620; 2,004 | 39% |

**Real processes,** with the 32 nodes of the storm's reproduction, on 4 cores of a busy machine:

| Program | Missed reads of about 40,000 under A1 |
|---|---|
| Before, without the windows | 16,935, invalid |
| The timing rules; also forwarding | 5,833; 5,574, both invalid |
| Everything, with the windows, on two seeds | 0; 0, both valid, with a median write of 136 ms |
| The same with six times the writes, in formats 8 and 7 | Neither run reached its attack. All links were full from about 30 s on, and the harness gave up on the rotation phase after 70 s. |

## Costs

- A forwarded append takes one more hop. If a forwarder stops, its subtree waits for the leader's timeout, which is at least 75 ms. Members at other sites get their own copies.
- A refused write gets `outcome-unknown`, because an earlier attempt may still commit. Clients repeat it.
- The leader still sends every repair. With four members that lose 40%, those raise its bytes from 7.6 to 11.8 MB, against about 45 without forwarding (calculated).
  So `TestLossDoesNotMultiplyPeerBytes` now runs both formats, and allows the leader the same growth in bytes in each.

## What remains

- At the normal rate, nearly every remaining miss falls in the first 10 s after the hosts slow down, most before the block. That also happens without writes, in 3 of 8 seeds.
- At four times the rate, the limit leaves the leader's link 90 to 100% full, so an election or a rotation can still start a storm. The refused attempts alone take about 15% of that link.
- An attempt still has up to three proposers: two relays and its coordinator.
- With six times the writes, real nodes still collapse. The busiest link then has only 1.1 to 1.2 times the mean, so the cause is no single leader. [The bug's record](bug-excess-writes-fill-links.md) has the trace.
