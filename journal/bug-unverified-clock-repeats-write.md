# A minority's wrong clock applied a write without an ID twice

Fixed. Found by an independent test of the core: `unmeasured-clock-applies-write-twice`.

**Symptom.** A node restarted with its clock an hour ahead, and reached no majority with one time. A proxy's copy of a PUT through it overwrote a later write, and the copy of one that had `failed` became visible.

**Cause.** The node derived the ID from its own clock. A shard looks for identical requests only within 20 minutes of an ID. A stale cached clock error had the same effect for 100 ms after a step.

**Fix.** A node submits or resolves a derived ID only once a majority has confirmed its time within 30 s, and submits it only if the ID agrees with that time.
Requiring the exact cluster time would refuse every such write on two nodes whose clocks differ by 2 s.
A step of most clocks between two copies is outside the fault bounds, and still separates them.

**Cost.** Such a node answers `not_attempted`, after up to 4 s.

**Tests.** `TestUnverifiedClockDecidesNoWriteWithoutAnID` and `TestSmallClockErrorsFailNoWriteWithoutAnID`. The script exits with 2, because its first write is refused.
