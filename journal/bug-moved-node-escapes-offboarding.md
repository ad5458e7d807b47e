# `offboard` listed no decision for a node that was moved with `peer_addresses`

**Found by** an independent test of the operator's tools.

**Symptom.** A person ran a founding node from a copy at another address, and removed the setting. `offboard` exited with 0, and that node knew the new groups.

**Cause.** The node commits its own new address without a token, so its entry still looked original.

**Fix.** The node records the editor `configuration`, which is no token's ID. Only `--keep-node` clears it. Programs of format 7 list it too.

**Cost.** After a change of all addresses, the next offboarding needs `--keep-node` once. A move by an earlier program stays unrecorded. So does one by a modified program, which the threat model excludes.

**Test.** `TestNodeThatMovedWithPeerAddressesNeedsADecision`.
