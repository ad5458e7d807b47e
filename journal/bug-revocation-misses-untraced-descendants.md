# `token revoke ID` missed descendants that no stored token linked to it

**Found by** an independent test of the operator's tools: `test3-tools-revocation-misses-descendants`. The command exited with 0, and a descendant still wrote.

| Cause | Fix |
|---|---|
| The ID of a replacement was revoked with `--keep-created`, and later without. Its tombstone had no lineage. | Tombstones record the lineage. |
| A child of a token from format 2 was revoked, and its own children's ancestors ended there. | Their descent is inferred from names too. |
| A child from format 2 renamed itself, which hid its unnamed origin. | The revocation is refused, and names it. |
| The ID was revoked or replaced under an earlier format, which left no link. | The revocation is refused while any token may be related. |
| Format 1 recorded no unnamed origin, which the first fix missed (`test3-tools-format-1-unnamed-token-keeps-children`). | In a cluster from that format, the revocation is refused while a token with the same issuers would remain. |

**Cost.** One byte in each tombstone, or 16 for a replacement. Repeating a revocation from before the upgrade can be refused.

**Tests.** `TestRevocationOfAnUnnamedFormat1TokenLeavesNoPossibleChild`, `TestRevokeTokensChecksFormat1ChildrenOnlyInAFormat1Cluster`, `TestRevocationByIDMissesNoUntracedDescendant`, `TestRevocationAfterKeepCreatedReachesAPredecessorsChild`. In 2,163 dry runs on random lineages across two upgrades, none missed a token, and 230 were refused.
