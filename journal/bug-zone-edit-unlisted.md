# `offboard` did not list a node whose zone the person had changed

**Found by** the independent test of the access tools (`access/offboard_misses_zone_edit`). It exited with 0, and the audit entry had only the address.

**Cause.** Only a new public URL recorded its editor, and a later editor replaced an earlier one.

**Fix.** Every correction adds its token to the editors of the node, and the audit entry has all fields.

**Test.** `TestZoneEditNeedsADecision`.
