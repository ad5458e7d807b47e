# `offboard` succeeded although a replacement node had its old key

**Found by** an independent check of [the fix for added nodes](bug-offboard-misses-added-node.md).

**Symptom.** A machine was initialized before `offboard`. During step 3 or 4, `node replace` put it at the address of another node. The command exited with 0, and that machine's key was unchanged.

**Cause.** The new node takes over the ID of the old one, and the command compared only IDs.

**First fix.** It read the roster's keys after step 3, and exited with 2 if a node had none of them at the end. That missed a replacement during step 3,
because the roster does not show why a key changed.

**Fix.** [A node replaces its key before it joins](first-keys.md), so the comparison is gone.

**Tests.** `TestNodeThatIsReplacedAfterTheKeyReplacementKeepsNoOldKey`, `TestNodeThatIsReplacedDuringTheKeyReplacementKeepsNoOldKey`.
