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

## A fast slew

**Symptom.** At chrony's default limit of 8.3%, the first of those scripts still found `complete_until` after a missing write in 25 of 25 responses, by up to 4.1 s.

**Cause.** A measurement aged by `CLOCK_MONOTONIC`, which NTP slews together with the wall clock. The two agreed, so the node saw no error. Its whole cluster time was wrong by up to 15 s, and so were the times of the changes that it led.

**Fix.** A measurement ages at the rate of `CLOCK_MONOTONIC_RAW`, which nothing slews, within the 500 ppm by which that hardware can be wrong. A slewed clock is then a wrong clock like any other: beyond 0.5 s the node stops using it, and measures again.
The script now finds 0 of 25, and `complete_until` is 6 to 12 ms before the write's acknowledgement. It changes the clocks in one process's vDSO, and no run used a real chrony.

| Option | Verdict, by reasoning except for the last |
|---|---|
| Allow for 8.3% of the measurement's age | Every consumer shows a lag of up to 15 s, and the archive distrusts a time that is 6 s behind. |
| Measure before each response | It costs 37 requests and a round trip. With one of three nodes down and one clock behind, the bound is that clock. It leaves the times of changes wrong. |
| Take the clocks from the barrier's replies | The same two gaps, and it needs format 8. |
| Use only the raw clock | Hardware that is wrong by 50 ppm would move the time by 4 s a day while measurements fail, and `GetSteadyTimestamp` always. |
| Subtract the slew that no drift of the hardware explains | Chosen. It needs no message, and changes nothing below 500 ppm. |

**Cost.** About 1,000 system calls a second at most, and up to three times that if readings are interrupted. A node whose clock is slewed at 8.3% measures every 6 s, and `complete_until` lagged by up to 1 s on a clock that was slowed at that rate.

**What remains.** A node of the previous release still puts its own time into a cursor. A hardware clock that is over 500 ppm fast needs NTP's correction.

**Tests.** `TestCompleteUntilOmitsTheErrorOfAMeasurement`, `TestCompleteUntilOmitsTheLeadOfAnUnmeasuredWriter`, `TestCompleteUntilOmitsTheSlewOfTheLeadersClock`, `TestEarliestTimestampAllowsForDrift` and `TestEarliestTimestampAllowsForAFastSlew`. `TestIdleFeedIsCompleteUntilTheRequest` had required the exact time of the request, and now allows for the measurement's error.
A node cannot tell a correct clock from one that is ahead by less than half a round trip.
