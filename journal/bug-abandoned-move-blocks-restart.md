# An abandoned address change blocks a restart of all nodes

Open. Found by an independent test of address changes: `check2-rotation-abandoned-move-blocks-restart`.

**Symptom.** Four of five nodes ran with a `peer_addresses` entry for a node that never moved. After the setting was removed and all restarted, every shard stayed unavailable.

**Cause.** A ready node saves all entries, although that does not show that each works. It drops them only once it is ready again, which needs the fifth node.

**Options.** None was tried. Save only addresses that have answered, or try both addresses while unready.

**Test.** `TestRemovedEntryOfANodeThatNeverMovedHasNoEffectAfterARestart` is an expected failure.
