# A prefix cancelled the relocation of all data

**Found by** the independent test of the access tools (`access/prefix_relocation_stalls_offboard`). `offboard` then waited for the periodic scan.

**Cause.** The settings hold one request, and each new one replaced it.

**Fix.** While a relocation of all data is incomplete, the prefix becomes its first prefix. Its cutoff rises to that of the new request, so what has moved in between moves again.

**Test.** `TestPrefixDoesNotCancelTheRelocationOfAllData`.

With [recorded cutoffs](recorded-cutoffs.md), a relocation of all data has its own version and epoch. A prefix cannot replace it, and nothing outside the prefix moves again.
