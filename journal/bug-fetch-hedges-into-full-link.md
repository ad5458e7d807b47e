# A large fetch hedged into its own full link

**Found by** `TestResetRenewsLargeValuesOverSlowLinks`, which failed after an unrelated change of a message's size. With the link's rate varied by up to 1.5%, 6 of 100 runs failed.

**Symptom.** At 1 MB/s, the read after a read of 1 MiB timed out.

**Cause.** A hedge first pings its holder. That reply queued behind the value, and could arrive just before the value's end. The node then fetched a duplicate, which filled the link for another second.

**First fix.** A hedge whose ping was slow waits for one more round. None of the 100 runs fails. A first attempt counted only a ping that took longer than a whole round, and 7 failed.

**Fix.** Any such threshold leaves a window, and the test failed again after another unrelated change: a ping of 34 ms arrived 0.1 ms before the value.
A hedge now waits as long again as its ping took, with no threshold. Over 120 link rates within 3% and three seeds, the failures fell from 2 to 0.

**Cost.** The replacement of a holder that fails during a transfer starts later by the time of one ping.

**Test.** `TestFetchIsNotDuplicatedWhileItFillsTheLink`.
