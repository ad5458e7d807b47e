# Slips in the input widened or destroyed an access

Fixed. Found by an independent test of access, and by a walk through the manual.

| Input | Effect | Now |
|---|---|---|
| `--prefix ""` | A token for every key | Refused |
| A prefix with `*`, a comma or surrounding spaces | One literal prefix that matches no key | Refused without `--literal-prefix` |
| A holder with a doubled or an invisible space | `offboard` missed it. | Comparisons ignore those, so stored names match too. |
| Zones that differ in case or spaces | One site counted as two zones. | `cluster init` and `node add` refuse a new spelling. |
| A token file with a byte order mark, or in UTF-16 | An error that named no cause | Read like every other text file |
| Step 3 of the deployment, repeated | The shell emptied `admin.token`. | The step has `set -C`. |

The audit log also lacked the feed's retention, a token's lifetime and rate limit, and the ID of a replacement, and its table lacked the address (`audit_omits_parameters.py`).

The last administrator token cannot simply expire, as a review had inferred: the first token has no expiry, and revoking the last such token needs `--force`. An independent test did not show it either.

**Tests.** `TestSlipsInTheInputOfTokensAreRefusedOrHarmless`, `TestInvisibleCharactersMakeNoOtherPerson`, `TestZonesThatDifferOnlyInCaseAreRefused` and `TestAuditFileHasEveryRevokedIDAndParameter`. Only `repeated_cluster_init_erases_admin_token.py` runs the manual's step.
