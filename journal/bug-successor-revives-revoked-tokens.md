# Three ways revived a revoked token in a successor

Fixed. Found by an independent test of successors.

| Script | Cause | Fix | Test |
|---|---|---|---|
| `audit_omits_revoked_ids.py` | An entry named 20 tokens, and the import needs all IDs. | The result of a committed revocation has every ID. The replicated log still cuts it, but the node's file and log do not. | `TestAuditFileHasEveryRevokedIDAndParameter` |
| `repeated_token_import_keeps_named_revocation.py` | `--revoked` only filtered the file. | The import first revokes each excluded token that the cluster has. | `TestRepeatedTokenImportRevokesWhatItLeavesOut` |
| `resumed_creation_revives_revoked_token.py` | The checkpoint of `token create --file` worked in any cluster. | Its secrets name their cluster, and another one is refused. That also covers the checkpoints of format 7, unless their secrets name no cluster. | `TestSuccessorIssuesItsOwnTokensAndResumesNoCreation` |

The last fix needed another: a new secret took the cluster ID of the caller's token, which in a successor is the predecessor's (`successor_token_names_predecessor.py`). It now takes that of the node that answers.

**Cost.** 18 bytes of the audit file for each revoked token, and one more request for each `token create`.
