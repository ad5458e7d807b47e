# Concurrent large writes never hedged

**Found by** the second independent test of the clients: `clients-concurrent-uploads-never-hedge`.

**Symptom.** With 64 writers of 1 MiB and one paused node, writes timed out after one attempt.

**Cause.** Attempts that waited at that node counted as uploads, each of which delayed all hedges by 0.5 s.

**Fix.** The duration of a recently answered upload bounds that delay. The bound is 4 times that duration, or once if that upload started later. Twice still missed 5 s on a busy machine.

**Cost.** 12 simultaneous writes at 20 Mbit/s took up to 7.1 s with 14 to 23 attempts, instead of 5.8 s with 12 to 15.

The script can also fail on a busy machine, because it stores 384 MiB on 10 nodes. At a load average of 40 on 32 cores, its slowest write took 4.0 and 5.3 s without any fault, and 4.6 and 5.0 s with it.

**Tests.** `TestConcurrentUploadsHedgeAroundAnUnresponsiveNode`, and `sdk/js/test/slow-network.test.ts`.
