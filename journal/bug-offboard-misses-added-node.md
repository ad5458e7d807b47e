# `offboard` succeeded although an added node had its old key

**Found by** an independent check of the fixes to backups and restores.

**Symptom.** A machine was initialized before `offboard`, and added during step 3 or 4. The command exited with 0, and that node's key was unchanged.

**Cause.** The command selected the nodes from one read of the roster, at the start of step 3.

**Fix.** It reads the roster again at its end, and exits with 2 if that has another node. The repetition replaces the key.

**Open.** The cluster cannot tell the age of a key that is added after the command, so a spare machine needs a new `node init`. Replacing the key at each join was not tried.
`TestSpareNodeUsesNoKeyFromBeforeTheOffboarding` is the expected failure.

**Cost.** One more request, and a repetition after any addition during the command.

**Test.** `TestOffboardingFailsIfANodeIsAddedAfterTheKeySelection`.
