# The earlier command line's offboarding revokes imported tokens

Open. It was found by an independent test of imported tokens.

At format 8, the command line of format 7 ran `offboard --holder alice`, with `--keep-token` for her importing token and the predecessor's first token. It exited with 0, and every imported token got 401 for good.

That program sends step 1 without `is_offboarding` or the kept IDs. A node cannot tell it from `token revoke --holder`, which must end all that the holder has imported.
A fix needs a field by which the new `token revoke` identifies itself, and a refusal of requests without it. That changes the API, and was not built.

The expected-failure test is `TestOffboardingByAnEarlierCommandLineKeepsImportedTokens`.
