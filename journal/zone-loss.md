# Reads and writes during the loss of a zone

**Problem.** `zone-loss.yaml` cuts off three zones in turn, which are 30, 80 and 150 ms apart. At 64 real nodes, 7,703 reads missed, and one shard stopped for the whole outage of 30 s.

| Cause | Change | Result after it |
|---|---|---|
| A zone had too many members, and its loss tripped the self-health check of every node, which then admitted 4 reads at a time. | [Even shares](zone-shares.md), and one wholly silent zone is left out of the health sample. These two were not measured apart. | Simulated, 48 nodes: 5 of 12 losses missed 1 to 37 reads. |
| For the 1.15 s of the loss timeout, barriers and fetches asked the lost zone first. Hedges used up the repeat budget, so rounds came 400 ms apart. | A zone is suspected as a whole after four overdue peers. | 17 of 18 losses missed none. |
| [Restarted members could not recover](bug-restarts-after-zone-loss.md) before the rotation. | Rotation at any age, and shorter rounds of the draw. | 18 of 18, and 9 of 9 at 256 nodes. |

A wrong guess was that the missed reads waited for elections. The log showed new leaders within 1.4 s, and misses of many keys that nobody was writing.

**Real processes**, on a shared machine, with 2% crashed:

| Run | Reads that missed elsewhere | Slowest write after a loss or a return |
|---|---|---|
| 64 nodes, before the clients knew zones. Invalid: the generator lagged by 223 ms. | 938, in one burst after a return, not traced | 4.6 s |
| 64 nodes | 0 of 399,467 | 2.7 s |
| 48 nodes, an epoch of 20 s, outages of 15 s | 0 of 143,258 | 2.1 s |

## The work of a return

The nodes' slow reads peak in the 3 s after a return. These are the sums of all 256 nodes in one run, for the return of the western zone:

| Each second | During the loss | Peak | Its time after the return | Afterwards | Source |
|---|---|---|---|---|---|
| Client requests | 11,600 | 26,500 | 1 s | 11,000 | The returning clients' reads of the last 2 s, and hedges |
| Datagrams of Raft's entries | 4,700 | 24,700 | 0 to 4 s | 7,800 | Their writes of the last 5 to 10 s |
| Handshakes between nodes | 80 | 1,800 | 1 s | 60 | Mostly with the nodes that restarted meanwhile |
| Datagrams of states | 0 | 47,000 | 3 s | 0 | Every group rotates once, to include the zone. |
| CPU, in cores | 8.0 | 16.9 | 1 to 3 s | 9.7 | |

Copies need no catch-up, because writes had used spare holders, and no relocation or repair starts. A profile of 128 nodes showed no single cost: the largest new one, the encoding of states, was 3% of the samples.
Each source is bounded, by the clients' timeouts or by one rotation, and the peak is 7% of a core for each node.

It matters because 256 nodes share 32 cores with their clients. With spare processors, the return of the farthest zone raised the median of the two others from 37 to 56 ms, for about a second (128 nodes).
On a machine that was 90% busy, it rose to 345 ms for 1.5 s, and the slowest read took 1.2 s. The nodes then decline hedges, share more barriers and slow the state transfers, and no read missed.
On a machine with no spare processor at all, one return [ended in an overload](#256-real-nodes) of 13 s.

The nodes' work was left as it is. Rotating the groups one after another would lower the peak, but prolong the time in which [a second loss stops them](bug-half-of-group-in-one-zone.md).

## 256 real nodes

Every run shared its 32-core machine with other jobs, at a higher priority, and none had a safety violation. Only the reads outside the lost zone count.

| Scenario, nodes | Code | Generator lag; steal; busy | Missed reads in the attack phase | Slowest write | Verdict |
|---|---|---|---|---|---|
| `zone-loss`, 256 | Before the changes to [the descriptors](zones-in-the-harness.md#the-descriptors-of-an-isolated-zone) | 27 ms; 2.5%; 73% | 5,206 of 844,105 | 4.1 s | Failed |
| `insider-15-percent`, 256 | The same | 7 ms; 0.2%; 84% | 0 of 1,228,527 | None missed | Passed |
| `zone-loss`, 128 on 9 cores | A third of the descriptors for each zone | 6 ms; 3.4%; 70% | 0 of 429,734 | 3.1 s | Passed |
| `zone-loss`, 256 | The same | 52 ms; 1.6%; 85% | 190 of 843,944 | 3.5 s | Invalid |
| `zone-loss`, 128 on 9 cores | Dials without a socket | 132 ms; 0.5%; 90% | 0 of 429,702 | 2.5 s | Invalid |
| `zone-loss`, 256 | The same, `3b0e11c4` | 1,110 ms; 3.0%; 79% | 43,128 of 1,560,483 in the whole run | 9.6 s | Failed, and invalid |
| `zone-loss`, 256 | [Delays in their own process](zones-in-the-harness.md#the-delays-need-their-own-process), `32515d45` | 99 ms; 2.6%; 72% | **0 of 843,769** | 2.9 s | Invalid |

All but one miss of the failed run fell in the 13 s after the third return. The host took 9 to 15% of the machine then, the generator used 11 cores and all its descriptors, and the harness's delays were up to 900 ms late.
The other miss was a cold read without a descriptor, at the first return.

The last run lost each zone in turn, 15 s after the previous return, and passed `status --check`. Its generator was late in five steps of 5 s, about 25 s apart, for a cause that is not established. That delay counts in the latencies.
It also had [a milder return](zones-in-the-harness.md#the-descriptors-of-an-isolated-zone) than the failed run: the returning zone's clients kept their limit of 5,120 sockets for 10 s.
That limit and the separate process came together, so **the run does not show that the nodes withstand the whole backlog of a returning zone.** The only run with that backlog at 256 nodes, and with enough descriptors during the loss, ended in the overload.
**So no valid run of `zone-loss` had passed at 256 nodes by then.** `insider-zones` and `insider-15-percent` were not repeated on that commit.

`insider-15-percent` needed no change. Its groups of 41 cost 12.6 datagrams a read before the attack, against 9.8 with 27 members: 1.8 more for barriers, and 0.5 for Raft.
[Its earlier 13.5% of misses](distance.md#256-real-nodes) came with 15% of steal and began before the attack, so that machine was saturated.

## Without the limit on sockets

The harness no longer limits a returning zone's clients. Most of their backlog was the client's own: a dial went on for 3 s after its read had ended, and every connection that opened carried a request.
The Go client of these runs [did neither](bug-clients-fill-shared-link.md). The second rule [was removed](bug-slow-period-misses-blocked-reads.md) after them. The nodes' work at a return is unchanged.

| `zone-loss` without the limit | SYNs a second at the three returns | Missed reads elsewhere | Slowest write | Generator lag |
|---|---|---|---|---|
| 32 nodes, the earlier client and nodes, beside other work on its cores | 3,535; 2,048; 2,863 | 106 of 105,317 | 3.3 s | 158 ms |
| 32 nodes | 1,469; 1,817; 1,610 | 0 of 105,381 | 3.2 s | 59 ms |
| 256 nodes on an idle machine with 32 cores, seed 32 | | 0 of 844,144 | 3.5 s | 158 ms |
| The same, seed 34 | | 0 of 843,268 | 3.2 s | 84 ms |

Each of these runs is invalid by its lag. At 256 nodes, a return raised the worst p99 of 5 s to between 0.8 and 1.5 s.
**The generator's 20,000 descriptors still bound the burst.** On seed 34, 11 to 66 dials for 1,000 reads of the other zones failed for lack of one at the returns, and some of the returning zone's must have failed too.

**A failed attempt at a valid run.** The late steps looked like garbage collections, so one variant of the generator collected only before each isolation. On seed 36, its lag was 245 ms, and **1,704 of 844,307 reads missed**, most of them silent.
Whether its page faults or a return caused that was not traced. The variant was dropped. So no valid run had passed at 256 nodes by then.

### With cores for the generator alone

Both runs had 256 nodes on an idle 32-core machine, and clients without the removed rule.

| Commit, seed | `--load-cores` | Generator lag | Missed reads elsewhere | Slowest write |
|---|---|---|---|---|
| `769ff14f`, 811 | 8 | 880 ms | **20,060 of 843,998.** The generator was the cause of 9,083, and most others were silent or unconnected. | 5.9 s |
| `7b390eec`, 812 | 12 | 152 ms | 0 | 2.9 s |

The generator used 4.5 cores on average, so its bursts need over twelve. One process is all three zones' clients, and the burst of a returning zone delays the others.
A valid run probably needs a generator for each zone, which is not built. The first run's misses that its lag does not explain were not traced.

### The generator's collections and page faults

**The guess above was wrong: the lag came mostly from garbage collections, and not from the returns.** These runs logged each collection, each late read and the open descriptors. All had 256 nodes on one 32-core machine.

| Generator | Seed; `--load-cores` | Steal | Lag | Missed reads elsewhere | When reads were late |
|---|---|---|---|---|---|
| Unchanged | 901; none | 0.6% | 99 ms | 0 | At each of six collections during a loss, and at no return |
| Unchanged | 811; 8 | 11.9% | 1,824 ms | 79,920 | For 10 s or more after each loss |
| No collections | 901; none | 1.5% | 127 ms | 0 | At two losses and two returns |
| No collections | 811; 8 | 0.1% | 118 ms | 3 cold reads | At the returns, with 4,700 to 9,500 dials that lacked a descriptor |
| No collections, and resident memory | 901; none | See below | | No result within 400 s | |
| **The same** | 903; none | 0.0% | **8 ms** | **0** | Never over 50 ms. **Valid, and passed.** The slowest write took 3.6 s. |

An isolated zone's waiting reads have 63 to 89 MB of stacks, and its apps try every node, which grows the live heap from 150 to 1,050 MB. A collection then takes 100 to 290 ms, and up to 1.2 s on 8 cores of a busy host.
Without collections, the bursts need new pages instead. So the generator now makes its heap resident before the load, and collects only at half of the free memory. Page faults were not counted, so their part rests on one run of each kind.

**The 20,060 misses were probably the generator's.** That run's tables are gone. Its seed and cores missed 79,920 reads when repeated, over half of them started or ended late in the generator, which was also out of descriptors. Every miss followed a loss.
With no collection, the same nodes missed 3. That run also had a quieter host, so the two causes were not measured apart.

**Cost.** The generator needs 22 GiB instead of about 5. In the run without a result, the virtual processors waited 5,195 s for their host, and 1,707 s in the next run, of another scenario. Whether touching that memory added to it is not known.
The descriptors still bound a return: in the valid run, 570 to 1,090 dials of the other zones lacked one at each. One valid pass is fewer than the three that were the target.

**Test.** `TestOnlyAnIsolatedZoneSuspendsCollections`.
