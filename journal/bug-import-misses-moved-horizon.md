# An import waited for 5 minutes, and then failed with 410

**Found by** an independent test of write IDs, with `import_fails_after_its_wait`. A divergence was acknowledged while `import` waited after a waiver. Nothing was imported.

**Cause.** The acknowledgement moves [the horizon](write-id-horizon.md), and the command asked for it once.

**Fix.** `import`, `backup restore` and `backup undo` ask again after each wait, until no delay remains.

**Cost.** If clocks that were far ahead have dated the recovery, a node reports the full 5 minutes until the time that they showed. So the command continues after two consecutive full delays, which takes 10 minutes instead of 5 in that case.

**Tests.** `TestWaitFollowsAMovingHorizon` and `TestWaitEndsIfTheHorizonIsAheadOfTheClocks`.
