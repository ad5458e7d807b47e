# A node was ready before its refill, and the feed's refill skipped what it could not reach

**Found by** two independent tests on real processes: of the core, and of the deletion of copies.

**Symptoms.**

- Three nodes restarted in turn with old data directories, each after the previous one was ready. All sampled values then gave 503.
- A holder was paused for 20 s while another node refilled. `ok-to-stop` approved the loss of its disk, and a cursor that was 30 s old then got 410.

**Causes.** Readiness waited only for the refill of a new disk. The change feed had a refill of its own, which ran once, discarded its errors, and was only in memory.

**Fix.** The feed's copies are the last step of each pass of the shard's refill. So they share its flag on the disk, its retries and its report.
A later pass repeats only the ranges of changes with an object that was unreachable, until that is restored, lost on every holder, or expired.
A node is not ready while any shard has that flag, unless the rest has been unreachable for three rounds. `ok-to-stop` waits in that case too.

A first version read one segment at a time, and read the whole feed twice if the node found its copy sequence behind during the first pass. An operator seed then missed its deadline for a join.
A pass now loads 8 segments at a time, and leaves the feed to the next one if that must start anew.

**Cost.** A node with an old disk is ready at least 5 s later. A running node that finds damaged copies fails `/readyz` until it has refilled them, and still answers the requests that reach it.
While an object of the feed has only holders that are down, `ok-to-stop` and `node remove` wait for them, or for the end of the retention.

**Tests.** `refill_readiness_test.go` in `internal/sim`.
