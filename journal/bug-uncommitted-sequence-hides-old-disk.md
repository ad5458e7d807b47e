# Copies that no command listed could hide an old disk

**Found by** reading, in an independent test of the core. Two unit tests then showed it.

**Symptom.** One image of a disk takes copies that are never listed. Another image then runs, and takes fewer, listed ones. When the first returns, it counts as current, and never refills.
The same hid a late reference of a process whose disk had been rolled back.

**Cause.** Any copy sequence that was at least the committed one counted as proof. It is one only if the same process has issued both.

**Fix.** A disk covers the committed sequence if it has verified that one before, or if its last or its current process has issued it.
The verified sequence is stored from format 8 on. Before that, the rule applies only after a process's first comparison.

Refilling whenever the tags differ needs no format, but would follow each restart of a process that took only a spare copy of a shard.

**Cost.** Up to 9 bytes in the write of each copy. A reference that commits two restarts late causes a needless refill.

**Tests.** `covered_sequence_test.go` in `internal/protocol/pstore`.
