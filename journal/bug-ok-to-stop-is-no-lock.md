# Two restart loops can each get an approval

**Found by** a review of `ok-to-stop` (KB57). Two loops ask before either stops its node, and together stop a majority. Shards then give errors until the nodes return.

**Cause.** The command is a query, and the cluster takes no part in a stop.

**Open.** Only a reservation could prevent it. Every script that asks without stopping the node would then block all others until a timeout, so it was not built.

**Test.** `TestTwoRestartLoopsCannotStopAMajority` in `cmd/shiftkv` is the expected failure.
