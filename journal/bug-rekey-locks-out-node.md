# A node that missed a key replacement never rejoined

**Found by** the independent tests of the access tools and of liveness (`access/partial_rekey_locks_out_node`, `liveness/stopped_node_never_rejoins_after_rekey`; KB48, KB68, KB78). The node stayed unready until it got a new cluster file.

**Cause.** It knew only the old keys of its peers, which had deleted them. The barrier waits only for the selected nodes, and only 20 s.

**Fix.** A node keeps its last 64 keys. A hello names the keys that its sender accepts, and the offer is signed with one of them. No node accepts any key that it did not accept before, and each side must still receive at its roster address.
A barrier for all nodes was rejected: it helps only within its timeout. It costs one more round trip for each new stream. The duration of a replacement at 4,096 nodes is still unmeasured.

**Test.** `TestNodeThatMissedKeyReplacementsRejoins`, `TestPeerThatKnowsOnlyARetiredKeyReceivesDatagramsAndStreams`.
