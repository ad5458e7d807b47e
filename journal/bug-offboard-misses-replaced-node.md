# `offboard` succeeds although a replacement node has its old key

**Found by** an independent check of [the fix for added nodes](bug-offboard-misses-added-node.md).

**Symptom.** A machine was initialized before `offboard`. During step 3 or 4, `node replace` put it at the address of another node. The command exited with 0, and that machine's key was unchanged.

**Cause.** The new node takes over the ID of the old one, and the command compared only IDs.

**Fix.** It reads the roster's keys after step 3, and exits with 2 if a node has none of them at the end.

**Cost.** One more request. A `node rekey` during step 4 also needs a repetition.

**Open.** A replacement during step 3 is still missed. The roster does not show whether a key changed through the command or through a replacement. No fix was tried.

**Tests.** `TestOffboardingFailsIfANodeIsReplacedAfterTheKeyReplacement`. `TestOffboardingFailsIfANodeIsReplacedDuringTheKeyReplacement` is expected to fail.
