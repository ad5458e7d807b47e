# The earlier command line's offboarding revoked imported tokens

Fixed. It was found by an independent test of imported tokens.

**Symptom.** At format 8, the command line of format 7 ran `offboard --holder alice`, with `--keep-token` for her importing token and the predecessor's first token. It exited with 0, and every imported token got 401 for good.

**Cause.** That program sends step 1 without `offboarding` or the kept IDs. A node could not tell it from `token revoke --holder`, which must end all that the holder has imported.

**Fix.** A name alone never ends the tokens that its holder has imported. The new `token revoke` sets `revoke_imports`, and a request with neither field is refused if it would reach such a token. The command repeats the request without the field for a node of the previous release, which rejects unknown fields.
Revoking only the holder's own tokens was rejected, because the earlier `token revoke` would exit with 0 and leave a thief's forged imports.

**Cost.** After an import at format 8, the earlier command line cannot revoke or offboard the importer by name. It can still revoke their token by ID.

**Test.** `TestOffboardingByAnEarlierCommandLineKeepsImportedTokens`.
