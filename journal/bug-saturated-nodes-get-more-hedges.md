# Saturated nodes got more hedges

Fixed before a release. An independent check of a fix found it.

**Symptom.** Each of 5 nodes sent 320 kbit/s in total. Two concurrent reads of 100,000 bytes made 7.8 attempts instead of the 4.0 of cc7fc4f, and 59 of 436 failed instead of 1 of 400.

**Cause.** The fix for [a second slow node](bug-second-slow-node-ends-hedging.md) allowed another hedge whenever a duplicate had raised the client's total rate. A duplicate at another saturated node does that too, so hedges continued until they shared nodes with the leading downloads of other calls.

**Fix.** That rule is removed from both clients.

**Cost.** The bug of the second slow node is open again.

**Tests.** `TestSaturatedNodesCauseOneDuplicate` and `sdk/js/test/shared-link.test.ts`.
