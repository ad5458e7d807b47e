# A relocation under fast clocks stalled, or moved nothing

**Found by** the independent check of the [fix for wrong clocks](bug-majority-of-wrong-clocks.md) (`check2-access-relocation-stalls-after-clock-correction`). All clocks were an hour ahead. Correcting them suspended a running relocation. Without a correction, `relocation start --cutoff NOW --wait` exited with 0 and had moved nothing.

**Cause.** The commit of a clock step left the relocation's cutoff in the future, and read the cluster time from before the step. `--cutoff` was sent as a local time.

**Fix.** The commit uses the new cluster time, and lowers a later cutoff to it. `--cutoff` adds the cluster's lead, as in `exposure`. Subtracting the step from the cutoff was rejected without being built, because a request between the step and its commit would then skip data.

**Cost.** After such a step, the request covers all data of its prefix, also what it has already moved.

**Tests.** `TestRelocationContinuesAfterAClockCorrection`, `TestRelocationCutoffAddsTheLeadOfTheClusterTime`.

**Since replaced** by [recorded cutoffs](recorded-cutoffs.md), which track no clock step. `--cutoff` no longer limits a relocation, so only the first test remains.
