# The throttle of sockets made a node refuse distant readers

**Found by** an independent test of [the budget for sockets](bug-unsent-bytes-outside-memory-limit.md), on a real process. No release had the bug.

**Symptom.** Readers with a round trip of 500 ms each read a value of 60 KB within one second, at a `memory_limit` of 256 MiB. 168 of 1,200 got 503, and 787 of 2,000. In a closed loop, one was also reset.

**Cause.** The budget counted bytes in flight like those that nobody reads. A throttled socket did not take a response at once, so each request kept its share of the memory for large values for two round trips.

**Fix.** A response is neither throttled nor evicted while the client's receive window has room for 4 KiB, and its bytes do not count toward evictions. An eviction for another reason closes such a socket without a reset.
All 1,200 and 2,000 readers now get the value, the latter over HTTP/2 too. The closed loop got 3,965 answers and no error, against 3,919 without any budget.

The review also found two omissions. The measurement did not repeat while only small sockets kept the throttle on. And it skipped a closed connection that had become empty just before it began to linger, which then stayed in the table until its idle timeout.

**Cost.** The bound is weaker: see "What remains" in [the budget's entry](bug-unsent-bytes-outside-memory-limit.md). A throttled node makes one more system call for each write of a response.

**Tests.** `TestReadersWithOpenWindowsAreNeitherThrottledNorEvicted` and `TestLingeringConnectionWithoutChargeLeavesTheTable`. The repetition of the measurement has no test of its own.
