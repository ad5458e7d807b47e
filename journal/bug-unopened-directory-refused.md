# A joined node refused its data directory from before its first start

Fixed. **Found by** an independent test of [first keys](first-keys.md), which restored old copies of a joined node's files.

**Symptom.** The node exited with 78, and called the directory another node's. A machine image that is taken after `node init` has such a directory.

**Cause.** Until its first start, a directory names its owner only by the first key, and every join now replaces that key.

**Fix.** An unopened directory of a retired key counts as an empty one, and gets a new disk ID. Accepting it with its old ID is wrong: with the cluster file from `node add`,
the node takes it for its first disk, and refills nothing.

If the key files are as old, the node runs but never becomes ready, because its peers refuse that key. The runbook says what to do.

**Test.** `TestJoinedNodeRefillsADataDirectoryFromBeforeItsFirstStart` fails without the fix, and also with the old ID.
