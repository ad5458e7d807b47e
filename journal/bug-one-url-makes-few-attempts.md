# A read through one URL made only 5 attempts in 2 s

Fixed. A repetition of `test2-clients-lost-attempts-fill-proxy-connections` found it, after [its first fix](bug-losing-attempts-fill-connections.md): 1 of 15,000 reads still missed 2 s.

**Cause.** A call repeated a URL at most every 400 ms. Behind a load balancer with 10% of the nodes blocked, all 5 attempts are lost for 1 read in 100,000.

**Fix.** In both clients, the rounds with several attempts, from 1.2 s on for a read, may repeat a single URL at once. The retry budget still applies, and allows 12 or more attempts. Bodies of 16 KiB or more are excepted.

**Cost.** A single unresponsive node gets those attempts too, while the budget lasts.

**Tests.** `TestUnansweredReadThroughOneURLMakesTwelveAttempts`, and its twin in `sdk/js/test/read.test.ts`.
