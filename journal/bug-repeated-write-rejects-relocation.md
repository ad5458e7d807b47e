# A repeated small write without an ID rejects the relocation of its page

Open. Found by an independent test of copies, on real processes.

**Symptom.** With 24,000 keys that were repeated at 400 a second, a relocation took 30 s, against 18 s in the previous release (one run each). At 60 a second there was no clear effect.

**Cause.** From format 8 on, such a write raises its page's revision, which rejects a swap in progress. That [keeps a delayed swap from dropping the write's record](bug-late-release-deletes-value.md), so it stays.

**Considered, not built.** A swap could list the inline records that it merged, [as it lists references](bug-identical-writes-starve-swaps.md). They have no seed that would tell a repetition from the original.

**Test.** The expected failure `TestRepeatedSmallWriteDoesNotRejectARelocation`.
