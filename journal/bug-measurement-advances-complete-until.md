# One slightly fast clock put `complete_until` after a missing write

**Found by** an independent test of the core: `complete_until_follows_one_fast_clock`.

**Symptom.** One of three clocks was 0.9 s ahead. That node's `complete_until` was 0.445 s after a write that its response lacked, in 10 of 10 attempts. The next response had the write.

**Cause.** A measurement takes the midpoint of a majority's clocks once they are within 1 s, and one of those can be wrong. [An earlier fix](bug-wrong-clock-deletes-feed-values.md) took that midpoint for a lower bound of the time.

**Fix.** The reader uses the measurement's real lower bound: the latest time that a majority has certainly reached, whatever the division of each round trip. From the time of a change, it subtracts the greatest error of any node, which is 1.5 s.

**Cost.** `complete_until` is earlier by half a round trip between nodes, and by up to 1 s if a clock is that far behind. While a consumer is catching up, it is 1 s earlier than before.

## Two further errors

A test of that fix found them, and the previous release has both.

| Script | Cause | Fix | Cost |
|---|---|---|---|
| `complete_until_follows_clock_rate` | A clock that NTP slews by 500 ppm gains up to 90 ms between two measurements. | The bound falls by 0.1% of the measurement's age. | Up to 0.2 s more |
| `unmeasured_leader_advances_complete_until` | If neither the coordinator nor the leader has the cluster time, a change's time can be 2 minutes ahead. A consumer with a backlog got that as `complete_until`. | Such a time ends in 999 ms, and the reader then subtracts 2 minutes. | That time is up to 1 s later. |

Subtracting 2 minutes from every change would show that lag for each busy consumer. Dating such a change by the lower bound could hide it from an undo. A field for the mark would work only from format 8 on.

**Open.** A faster slew still moves `complete_until` ahead until the next measurement: by 4.2 s in that test, at chrony's greatest rate. An allowance for that rate would show every consumer a lag of up to 15 s.
A bound from the clocks in each barrier's replies would need none, and was not built. `TestEarliestTimestampAllowsForAFastSlew` is the expected failure.

**Tests.** `TestCompleteUntilOmitsTheErrorOfAMeasurement`, `TestCompleteUntilOmitsTheLeadOfAnUnmeasuredWriter` and `TestEarliestTimestampAllowsForDrift`. `TestIdleFeedIsCompleteUntilTheRequest` had required the exact time of the request, and now allows for the measurement's error.
A node cannot tell a correct clock from one that is ahead by less than half a round trip.
