# Writes and maintenance yield to the node's link

## The problem

The audit's `retry_storm_on_busy_links.py` runs 32 nodes, of which every 4 share a link that is about 60% full and pauses for 14% of the time.
It had a storm in 9 of 9 runs, and in about half of those without writes. The audit could not explain the latter.

## The trace

A traced build logged each message, and each link's queue was sampled ten times a second. These are single seconds of one run without writes, on links of 5,600 packets a second:

| Second | Longest queue, of 1,680 | Largest kind on that link |
|---|---|---|
| Typical | 50 to 250 | Barriers, 1,500 datagrams |
| 23 to 24 | 1,356 | Copies of values, 3,600 |
| 38 | 824 | Copies of values, 1,559 |
| 67 | 551 to 901 | Copies of values, 1,269 |

**The trigger is the relocation of one page.** A leader relocates its most-read page once in each epoch, and the worker sends about 1,400 datagrams at once. That is a quarter of a second of its link,
which a read may cross four times. The queue then makes puts and reads hedge, and nodes refuse reads. Whether a storm follows is a matter of chance, which is why the control varied.

**The clients sustain it.** In a storm their packets rose from 5 to 25 a read, while the nodes' datagrams fell from 6.8 to 3.2. Barriers were the largest kind only because little else got through.

Two more amplifiers showed:

- **Resent fragments.** A receiver requested every missing fragment after 10 ms without one. So a pause of the link in the middle of a message doubled its rest: 0.20 to 0.25 datagrams a read.
- **Pages that are fetched ahead.** The third lookup in a page fetched the whole page. On slow hosts those fetches and their hedges rose from 0.22 to 0.55 or more datagrams a read.

## The rule

Every message of a write or of maintenance from 512 bytes on passes a window in `rpc`. After each window the node pings two distinct peers, near ones if it can. The ping passes the same queue as the data, so the first reply opens the next window.
That needs no estimate of the link's rate, no new message and no format, so it works beside nodes of the previous release.

- A window has 64 datagrams. It doubles while pings wait for under 10 ms and a backlog remains, and halves otherwise.
- While nearly all round trips are delayed, a pause follows each window of maintenance, in proportion to the square of that delay. Writes have a window of their own, which only limits the queue that it adds.
- A race neither hedges nor suspects its peer while its request waits. Maintenance's deadline moves by the wait, and a write's does not.
- Replies precede requests, because their callers cannot see the wait.

The alternative was a token bucket that each producer asks before it starts. It needs a rate, which no node knows, and a change in eight places. It was not built.

## Each step

These are the missed reads of the real script, of about 90,000, on a shared machine. Runs marked * are invalid. The simulator's column is `TestMeasureSlowHosts` with the parameters of `busy-network`.

| Design | With writes | Without | Simulator |
|---|---|---|---|
| `e1b54227` | 32,747 | 0; 9,684; 0 | Over 12,000 on each of 4 seeds |
| One window, then a pause as long as the ping's delay | 0; 25,660; 7,298 | 0 | Only 10 to 100 of 390 writes were saved |
| Also the quadratic pause, and fewer resent fragments | 8,442*; 870 | | |
| A window for each class, two pings, and a pause only for a standing queue | | | 0 to 10,642 on 7 seeds, with 20 to 100% of the writes |
| Also [the changes of replication](write-fan-out.md) | | | 1,658; 1,609; 2,347; 0. Without any window: 2,547; 1,116; 2,369; 0 |
| Also no page fetched ahead into a queue | 0; 1; 24,580*; 35,908* | | 0; 1; 0; 0 |
| **Chosen:** appends pass no window | 0; 4,763*; 14,610* | 0 | |

The last four invalid runs had stalls of the whole machine, of 105 to 609 ms. [The final runs](busy-links.md) have the result of all changes together.

## What failed

- **One window of each node in every round trip keeps a link full.** With all 32 nodes sending states, 64 datagrams in 300 ms each are 1,700 packets a second on every link, which is all of its room. So the pause must grow faster than the delay.
- **A pause after every slow ping starved the writes.** On hosts that pause, nearly half of the pings are slow without any queue. Only the lower quartile of the round trips shows a queue.
- **Appends must not wait.** `TestWritesRecoverWithinTenSecondsAfterAnOverload` saturates the processors. Delayed appends made the proposers repeat their writes, which kept the queue that delayed the appends.
  Of 5,000 writes after the overload, 675 succeeded, 892 without a pause, 2,666 to 4,092 with a window of at least 256, and all without a window. Work that was admitted must finish, and only its admission can yield.
- **Nor may the copies of a write wait for a delay that they do not cause.** An independent test of the protocol raised the round trip to 120 to 160 ms, and 47 of 60 PUTs of 60 KB timed out in the pauses.
  Their window now has no pause, and compares each ping with the one after its smallest size. All 76 PUTs then succeeded. A comparison with the lower quartile of all round trips let the window's own queue grow to 131 ms.
- **A pause of up to 1 s** let nodes with a lasting delay of 100 ms settle only 97 values in 40 s. With 500 ms they settle 221.
- **The window does not replace the spreading of a large cluster's puts.** On a fast link it grows until the queue has 10 ms, and a node then sent 821 puts in 10 ms, against at most 150.
- **Neither a shorter barrier interval in a congestion nor the removal of the read limit** changed the simulator's misses, once pages yielded.

## Costs

- Pings add up to 4 packets for each 64 bulk datagrams, and none below 320 of those a second.
- While most round trips are slow for another reason, such as saturated processors, a node sends as few as 80 datagrams of maintenance a second. Rotations then take longer. [A steady delay](bug-longer-route-stops-rotation.md) counts only for 2 to 4 s.
- On 7 shared cores, an import of 60,000 keys of 1 KB took 5.8 and 5.9 s on 12 nodes, against 4.9 and 5.4 s, and 2.4 and 2.5 s on 3 nodes, against 2.2 and 2.5 s. That was with the first window that landed.
- A sender does not see a queue on the link of its receiver. `statetransfer` therefore keeps its own limit at the receiver.

**Tests.** `bulk_window_test.go`, `TestPageFetchYieldsToQueuesUntilItsLookupsHaveCostAsMuch`, `TestFragmentsThatMayWaitInAQueueAreNotRequested`, and the limit on the misses of `TestBlockOnSlowMachinesCausesNoRetryStorm/busy-network`.
