# Admission while peers are congested

## Problem

The old limit began once the mean latency of completed reads exceeded a target, and it judged writes by that latency too. Its estimator
stopped at 600 ms, which is the target at a round trip of 100 ms.

64 real nodes on 2 cores were bistable at `c34811f`. In four runs with different parameters, all invalid for generator lag, the search for the capacity ended at 1,060 to
1,490 reads/s, yet two of the clusters then served about 3,000 with a median latency under 200 ms. The other two fell to nearly zero, as all did at 10 times the capacity.
A target of 40 ms was the worst. In a collapse, peer packets took about three quarters of the processor time, by a fit of packets to CPU time.

## Designs

They were compared in the simulator: 64 nodes share 2 cores, each waits after a batch for the work that is queued, and the apps run the production
client policy. The model's capacity is about 6,400 reads/s. Each row is one run, with the goodput in four consecutive periods of 4 s.

| At 10,240 reads/s, with a client that retried more | | | | |
|---|---|---|---|---|
| The old rule | 763 | 73 | 2,202 | 3,468 |
| The same with a target of 600 ms | 684 | 0 | 528 | 1,910 |
| A window for each shard that always applies, with a queue | 1,192 | 4,060 | 3,379 | 2,733 |
| Also: its minimum falls from 4 to 1 during congestion | 1,222 | 4,491 | 5,254 | 5,628 |

| At 12,800 reads/s | | | | |
|---|---|---|---|---|
| That window, with a queue of 50 ms | 841 | 4,429 | 5,109 | 5,255 |
| Without a queue | 978 | 4,617 | 5,706 | 5,909 |
| The window applies only while round trips show queues | 816 | 3,102 | 5,136 | 5,437 |
| The same, but the forwarding budget follows the demand during congestion | 676 | 2,386 | 5,079 | 5,349 |
| **Chosen:** the third row with a constant minimum | 835 | 2,677 | 5,727 | 6,518 |

A window that always applies reacts sooner, but it is a weapon: a few reads a second of a key whose copies are blocked would fill it, and fail the shard's other keys.
Pings to random peers cannot be slowed that way.
