# Writes that fill a zone's uplink fail reads

Open. The rule below is commit e79c46f5, and [was withdrawn](#why-it-was-withdrawn). **Found by** an independent test of [the rule for local peers](bug-longer-route-stops-rotation.md) (`full_uplink_fails_reads.py`).
It gives three zones of seven nodes an uplink of 20 Mbit/s each, and sends 100 GETs and 100 PUTs of 3 KB a second as plain HTTP. 6 to 18% of the reads got 503, against 1 to 5% before that rule, and 20 to 60% with the release.

**Cause.** An uplink's queue delays no local peer, so leaders admitted every value. [The windows](bulk-window.md) pinged near peers, so they never saw that queue either, before or after the rule.
In a traced run, 194 of the 223 failed reads were refused at once, by nodes whose earlier reads were still waiting.

## The rule

A node that has detected a queue on its uplink (`rpc/uplink_queue.go`) yields to the delay of its remote peers for 30 s, and its windows ping those. It needs three signs within 4 s, each of which excludes another cause:

| Sign | Excludes |
|---|---|
| Two round trips are each 100 ms shorter than the last one to their peer. | A longer route, which shortens none. This compares whole round trips, so a change of a distance has no effect. |
| Each of these decreases is ten times the median difference between consecutive samples. | Jitter, which delays each packet differently |
| Nearly all remote peers are delayed by 60 ms, and they are at least three, and a third of the roster. | Slow or flooded peers |

## The options

Each figure is one run on 4 cores of a busy machine, and gives the failed ones of 2,000 reads, and in brackets the saved ones of 2,000 writes.

| Design | Queue of 300 ms | Queue of 1 s |
|---|---|---|
| 4ad8c08a, alternating with the chosen design | 221 (1,584); 132 (1,579); 160 (1,428) | 751 (1,430); 1,047 (1,076); 803 (1,118) |
| No rule for local peers, which refuses writes on a longer route | 27 (1,236); 26 (1,014) | 229 (869); 217 (921) |
| After three decreases, yield to the delay of all peers | 78 (877); 72 (1,006) | 267 (710); 488 (707) |
| Instead, to that of the remote peers | 27 (1,306); 19 (1,389) | 141 (735); 304 (836) |
| Also windows that ping remote peers | 49 (1,028); 11 (1,784) | 63 (1,453); 199 (1,282) |
| **Chosen:** the same with the three signs | 44 (891); 14 (1,639); 28 (1,025) | 49 (1,546); 113 (1,291); 179 (1,464) |

**Without the second sign, jitter passed for a queue.** After a rise from 30 ms to 100 to 300 ms, 1,154 of 2,400 writes were refused (`longer_route_refuses_writes.py` with `JITTER=100`).
With it, none was in two runs each of 100 to 220, 100 to 300 and 100 to 500 ms. On recorded samples, four decreases in a row or a mean of eight also excluded most jitter, but detected the queue up to 2 s later at the median node.

## Costs, and what remains

- While an uplink is full, more writes may be refused, and an import of 5 MB took 30.2 to 33.5 s instead of 27.6 to 29.0, in three runs each. A fourth was stopped after 30 s.
- For 30 s after a detection, a window takes a round trip to another zone instead of one within the site. Saturated processors can show the same signs.
- The queue must fill and shrink once, which took 3 to 4 s from the start of the load in the recorded runs. Reads can fail meanwhile, and again whenever a detection has expired.
- A queue that varies by less than 100 ms, or by less than ten times the route's jitter, is not detected.
- **Larger values still fill an uplink.** With 40 PUTs of 20 KB a second, 456 of 2,500 reads failed, against 586, in one run each. No leader limits those values, and the least windows of seven nodes probably suffice to fill the queue.

[The storm script](busy-links.md) missed no read on seeds 1 to 3, with the rule and with 4ad8c08a. The median read took 119 to 121 ms against 114 to 119, and the median write 136 to 144 ms against 129 to 132.

## Why it was withdrawn

An independent test, `other_traffic_on_uplink_refuses_writes`, let another program copy files over links of 100 Mbit/s, of which the store used a small part. Leaders took that queue for their own, and 1,465 of 2,400 writes were not saved, against 2 without the rule.
Round trips do not show whose queue it is. That trigger is ordinary, whereas this bug needs more writes than the uplink can carry. A rule that also checks whether yielding shortens the queue was not tried.

**Test.** `TestBulkMessagesYieldToTheQueueOfAnUplink` is the expected failure.
