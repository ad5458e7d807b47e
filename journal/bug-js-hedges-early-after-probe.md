# The JavaScript client hedged too early after a probe

Fixed before a release. An independent check of a fix found it.

**Symptom.** On the client's own link of 128 kbit/s with fair queuing, two reads of 25,000 bytes took 4.9 s instead of the 4.1 s of cc7fc4f, and 4 of 74 failed instead of 0 of 84.

**Cause.** The fix for [concurrent reads](bug-slow-node-holds-concurrent-reads.md) restarted a round only when the call woke. A probe passes a link with fair queuing, so the duplicate started up to 280 ms earlier, while other downloads still needed the link.

**Fix.** Each packet restarts the round, as in cc7fc4f.

**Cost.** A read at a slow node hedges up to one round later.

**Test.** `sdk/js/test/shared-link.test.ts`.
