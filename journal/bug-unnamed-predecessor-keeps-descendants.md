# Revoking a replaced unnamed token missed its predecessor's children

Fixed. Found by reading the code of the [fix for renamed tokens](bug-twice-renamed-token-keeps-descendants.md).

**Symptom.** A token with its issuer's name created another, and was replaced under format version 2. A revocation by the replacement's ID succeeded, and the child stayed valid.

**Cause.** The child refers to the predecessor's ID, which a replacement of that format does not record.

**Fix.** The revocation is refused while it would leave a token with the same issuers, no more rights, and a revoked unnamed origin. The error names one.

**Cost.** The child of any other revoked unnamed token of that person causes the refusal too. Add its ID, or use `--holder` or `--keep-created`.

**Test.** `TestRevocationFindsChildrenOfAnUnnamedPredecessor`.
