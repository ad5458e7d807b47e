# `relocation start --wait` trusted a member with old settings

**Found by** the independent test of the access tools, as a lead. The command could exit with 0 before anything had moved.

**Cause.** A member counts pending pages by its own catalog, and the command assumed that gossip takes at most 3 s.

**Fix.** Each shard's status names the settings behind its count, and the command waits until they include its request. It costs nothing.

**Test.** `TestRelocationWaitIgnoresAMemberWithStaleSettings`, in which a proxy gives the stale answer.
