# `offboard` succeeded although an added node had its old key

**Found by** an independent check of the fixes to backups and restores.

**Symptom.** A machine was initialized before `offboard`, and added during step 3 or 4. The command exited with 0, and that node's key was unchanged.

**Cause.** The command selected the nodes from one read of the roster, at the start of step 3.

**First fix.** It read the roster again at its end, and exited with 2 if that had another node. A machine that was added after the command still kept its key.

**Fix.** [A node replaces its key before it joins.](first-keys.md) The command exits with 2 while an added node has not done so.

**Tests.** `TestOffboardingFailsWhileANodeThatWasAddedDuringItHasItsOldKey`, `TestSpareNodeUsesNoKeyFromBeforeTheOffboarding`.
