# A final token import kept a token that an earlier import had revived

Fixed before a release. **Found by** importing an archive's tokens that lacked a revocation, retiring the old cluster when it returned, and importing its final export.
The second import only added tokens, so the revoked one kept working, although the operator now had the proof of its revocation.

A token from a file that is not final is now marked, and a final import revokes each marked token that it lacks.
Without the mark, the command could not tell such a token from one that an imported administrator had created in the successor.

**Test.** `TestFinalTokenImportRevokesWhatAnEarlierOneRevived`.
