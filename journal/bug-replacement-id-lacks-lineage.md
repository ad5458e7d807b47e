# The ID of a replacement missed what a later replacement had created

Fixed. It was found by an independent test of successors: `revoked_id_spares_later_descendant` and `undo_misses_replacement_child`.

A stolen token X was itself a replacement. The thief replaced it by Y, and created Z with Y. Only their common lineage links Z to X.

| Symptom, with exit code 0 | Cause | Fix |
|---|---|---|
| After `token import --revoked X`, the final import stored Z. | The command sent only the ID, and the successor had no token that names its lineage. | It also sends the lineage that the file has for that ID. |
| `backup undo --token-id X` kept the writes of Z. | A revocation reads the lineage of an absent ID from its children, and the undo did not. | Both call `findRevokedLineages`, and so does the selection of an import. |

**Test.** `TestIDOfAReplacementSelectsWhatALaterReplacementHasCreated`.
