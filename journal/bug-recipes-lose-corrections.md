# The recipes lost corrections, signed invalid JSON and refused a successor

**Found by** independent tests of the clients and of the manual.

| Script | Symptom | Cause | Fix |
|---|---|---|---|
| `repeated_recipe_job_loses_correction` | A request that TCP retransmitted replaced an acknowledged correction. | The manifest's write was unconditional, and each run has a new write ID. | All four programs read the version, and write with it as the condition. |
| `recipes_report_refused_write_as_saved` | Shell and PHP exited with 0 after a 412 for a create-only token. | The caller ignored the conflict. | After a 403 or 412, a job succeeds only if the key has exactly its value. |
| The same | A create-only token could not list a second article. | The index needs `If-Match`. | `SHIFTKV_INDEX_TOKEN`, or `indexClient`, writes the index. |
| `repeated_key_removal_empties_record` | A repeated removal removed the valid key too. | It selected by index. | It selects by the public key, and stops at the first failed step. |
| `recipes_sign_invalid_json` | Shell and Python signed `NaN`, and Python rounded numbers. | Both parsers are lenient, and Python serialized the manifest again. | All three validate the file's text, and sign it unchanged. |
| `recipes_refuse_successor` | Shell and PHP got 421 for ever. | They always sent the token's cluster ID. | After a 421 they read the node's endpoint list, as the libraries do. |
| By reading | The TypeScript example's private key could not be stored. | It was not extractable. | It is. |

**Rejected.**

- Skipping the write of an unchanged manifest: a job that publishes the stored text again, to withdraw a failed job, must still exclude that job's delayed write.
- Retrying after a conflict, as for the index: a job that was paused after its read would replace the correction that overtook it.
- A recursive pattern for the JSON grammar in jq: jq 1.6 silently failed to match valid objects from 10 levels on. The pattern now checks only the tokens, and jq their order.
  The two together agreed with Python's strict parser on 105,000 generated texts.

**Cost.** One more read for each job. Of two concurrent jobs with different manifests for one article, one now fails. `newsroom.py` no longer reads UTF-16.

**Tests.** `sdk/python/tests/test_recipe_outcomes.py` runs one table in all four languages. `sdk/js/test/signed-manifest.test.ts` exports the key.
The first script's fault now stops a job at its read, before any write. So the table delays the write itself, and delivers it after the correction.
