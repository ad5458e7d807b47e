# Open: on busy machines, reads of a blocked key make a node refuse other reads

**Found by** a repetition of `liveness/blocked_key_fails_healthy_keys`, in which 1 of 15 reads failed.

**Symptom.** With 160 nodes and 12 busy processes on 6 cores, 1 of 30 reads of a healthy key got `overloaded` after 4 ms. Both clients repeat such a read on another node at once.

**Cause.** A build that logged each refusal by [the breaker](bug-breaker-opened-by-blocked-key.md) and by the admission window showed neither. That leaves the listener's read limit (`coordinator/read_limit.go`), which the simulator confirms.
It takes overdue reads for an overload once round trips show 1 ms of queueing, and reads of a blocked key are overdue. Without a confirmed congestion, it applies for 400 ms in 4 s.

**Fix.** None was tried. An answered shard check could release the slots of older reads, but one runs only while the shard is silent. Any change of this limit needs the overload measurements again.

**Test.** `TestReadsOfABlockedKeyLeaveReadSlotsOnBusyNodes` is expected to fail.
