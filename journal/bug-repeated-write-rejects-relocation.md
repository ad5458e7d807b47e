# A repeated small write without an ID rejected the relocation of its page

**Found by** an independent test of copies, on real processes.

**Symptom.** With 24,000 keys that were repeated at 400 a second, a relocation took 30 s, against 18 s in the previous release (one run each). At 60 a second there was no clear effect.

**Cause.** From format 8 on, such a write raised its page's revision, which rejects a swap in progress. That [kept a delayed swap from dropping the write's record](bug-late-release-deletes-value.md).

**Fix.** A swap lists the versions of the inline records that it merged, [as it lists references](bug-identical-writes-starve-swaps.md), and `recent` keeps all others.
An earlier note rejected this, because a repetition has the version of its original. That does no harm: if the swap lists the version, its page has that same value inline.

**Cost.** Up to 9 bytes in a swap for each value of up to 128 bytes. A swap that was prepared before the finalization lists none, so its page is flushed again.

**Tests.** `TestRepeatedSmallWriteDoesNotRejectARelocation`. `TestLateDuplicateKeepsAValueThatADelayedFlushRefersTo` still requires that the record stays.
