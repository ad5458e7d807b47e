# Two restart loops could each get an approval

**Found by** a review of `ok-to-stop` (KB57). Two loops asked before either stopped its node, and together stopped a majority. Shards then gave errors until the nodes returned.

**Cause.** The command was a query, and the cluster took no part in a stop.

**Fix.** An approval with `--wait`, as in the documented loop, commits a reservation in the catalog, conditional on the reservations that its check saw. Further checks, and `node replace` at the same address, count reserved nodes as down.
A reservation ends when another process of that node is ready, or after `--reserve`, one minute by default.
Two documented loops ask for the same node first, and the slower may stop it after the faster has moved on. So no restart ends the reservation of a node that was approved twice.
Refusing the second approval was rejected, because the command must be safe to repeat.

**Cost.** Reserving without `--wait` too was undone, because a monitor that only asks then blocked every restart.
A script that waits without stopping can delay other approvals for a minute, unless it passes `--reserve 0`. That cost had first been the reason to build nothing.
Each approval adds two audit entries. A stop after the reservation has ended, also by an unplanned restart, is not covered.

**Tests.** `TestTwoRestartLoopsCannotStopAMajority` and `TestOneOfConcurrentStopsIsApprovedUntilItsNodeRestarts` in `cmd/shiftkv`, and `TestStopReservationEndsWithOneRestartOrItsExpiry`.
