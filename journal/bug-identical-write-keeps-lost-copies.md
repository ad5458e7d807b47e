# A repeated write without an ID left its key unreadable

Fixed. Found by an independent test of the write outcomes. [The fix for resent writes](bug-write-without-id-resent.md) caused it.

**Symptom and cause.** A value's holders were unreachable, and the same plain `PUT` was sent again, as the runbook advises. It got the earlier result, and its new copies were discarded.

**Fix.** The record takes the new copies and keeps its version. A flush that has read the old reference would then store deleted copies, so the record stays in `recent`.
A new version would make a resent copy take effect. A 428 would refuse or accept the same request depending on whether a flush had run.

**Cost.** The first version rejected that flush instead, which [starved relocation](bug-identical-writes-starve-swaps.md).

**Test.** `TestIdenticalRequestReplacesTheCopiesAtTheSameVersion`.
