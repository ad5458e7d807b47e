# A minority's wrong clock applied a write without an ID twice

Fixed. Found by an independent test of the core: `unmeasured-clock-applies-write-twice`.

**Symptom.** A node restarted with its clock an hour ahead, and reached no majority with one time. A proxy's copy of a PUT through it overwrote a later write, and the copy of one that had `failed` became visible.

**Cause.** The node derived the ID from its own clock. A shard looks for identical requests only within 20 minutes of an ID. A stale cached clock error had the same effect for 100 ms after a step.

**Fix.** A node submits or resolves a derived ID only once a majority has confirmed its time within 2 minutes, and submits it only if the ID agrees with that time.
Requiring the exact cluster time would refuse every such write on two nodes whose clocks differ by 2 s.
A test of the fix found two faults. A limit of 30 s refused those writes at a difference of 45 s (`right-clock-refuses-plain-writes`).
And a requested measurement fell back to the system shard's members when the roster disagreed, so 4 of 9 clocks decided it (`fallback-adopts-minority-time`). It now does so only if most nodes do not answer.
A step of most clocks between two copies is outside the fault bounds, and still separates them.

**Cost.** Such a node answers `not_attempted`, after up to 4 s. Administration that needs the cluster time fails while the answering clocks have no majority.

**Tests.** `TestUnverifiedClockDecidesNoWriteWithoutAnID`, `TestSystemShardDecidesNoTimeWhileMostNodesAnswer` and `TestSmallClockErrorsFailNoWriteWithoutAnID`. The script exits with 2, because its first write is refused.
