# A lost response deleted the only valid token

**Found by** the independent test of the access tools (`access/new_token_file_is_deleted`). A node died during `offboard --new-token-file`. The old token was revoked, and the command deleted the new one.

**Cause.** The retry's probe got 401 before the attempt was counted, so the command took it for a refusal of the first attempt.

**Fix.** The file is never deleted. Counting attempts better would not do, because a proxy can repeat a request. A dry run finds refusals before the file is created, and after a 401 the command tries the new secret. It costs one more request and two audit entries.

**Test.** `TestTokenReplacementSurvivesALostResponse`, `TestOffboardingSurvivesAnInterruptionAtEveryStep`.
