# One slightly fast clock put `complete_until` after a missing write

**Found by** an independent test of the core: `complete_until_follows_one_fast_clock`.

**Symptom.** One of three clocks was 0.9 s ahead. That node's `complete_until` was 0.445 s after a write that its response lacked, in 10 of 10 attempts. The next response had the write.

**Cause.** A measurement takes the midpoint of a majority's clocks once they are within 1 s, and one of those can be wrong. [An earlier fix](bug-wrong-clock-deletes-feed-values.md) took that midpoint for a lower bound of the time.

**Fix.** The reader uses the measurement's real lower bound: the latest time that a majority has certainly reached, whatever the division of each round trip. From the time of a change, it subtracts the greatest error of any node, which is 1.5 s.

**Cost.** `complete_until` is earlier by half a round trip between nodes, and by up to 1 s if a clock is that far behind. While a consumer is catching up, it is 1 s earlier than before.

**Tests.** `TestCompleteUntilOmitsTheErrorOfAMeasurement`. `TestIdleFeedIsCompleteUntilTheRequest` had required the exact time of the request, and now allows for the measurement's error.
A node cannot tell a correct clock from one that is ahead by less than half a round trip.
