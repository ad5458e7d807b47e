# One rule for imports and revocations

Three rounds of patches left five ways in which a token escaped or a valid import was refused. All had one cause: a revocation follows lineages, but an import
stored tokens outside every lineage, with whatever ancestors its file claimed. Each patch had guarded one use of those claims.

## The rule

**Every stored token descends from the token that stored it, and a revocation deletes the selected lineages as they are at its commit.**

- An imported token has two chains: the one in its record, and the local one through its importer. Its descendants inherit both.
  A revocation selects a token through either chain. A review trusts it only through both. So a claim can lose access, and never gain it.
- The system shard applies both chains to the tokens that were stored after the plan. The commit has no condition that a thief can fail more than once.
- What a lineage cannot express (a holder's name, an ID that the cluster lacks, an offboarding) is committed first in a successor, as a fence that every import obeys.
  The revocation is planned after the fence. A full catalog, which no import fits either, skips it: the first version let a thief block the fence that way.

The cluster's own first token is the one token whose replacement changes its lineage. A revocation of it is conditional on its existence, which can fail once.

## What an import obeys

An independent test found 11 bugs in the first version. Most had one of two causes: the importer's name was mixed into the claims of a record, and an import inferred revocations from every tombstone.

**An import skips a record only if its hash was revoked, or if a recorded revocation selects its claims.** The importer plays no part in that.

- A revocation records what its request names, and nothing that it derives: a holder, with the caller's prefixes, or an ID, with or without descendants.
- The importer's whole chain is in local fields. `token revoke` follows it. An offboarding lists what it reaches, because revoking every publisher of a cluster is final.
- An ID belongs to one token: the oldest.

Making the importer an issuer with its whole chain needs no field, but would have widened the loss of kept tokens. It was not built.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Commit only against the reviewed version of the catalog | A token that sends actions in a loop [starves it](bug-revocation-starved.md). |
| Delete every token that was stored after the plan, unless it is spared | It deletes a concurrent honest import for good, after that has exited with 0. It also needs a second rule in the state machine, beside the old one for replay. |
| The node verifies the file's signature | Nodes have no verification key, the insider may have the signing key, and a disaster needs edited files. |
| Put the importer into `Ancestors`, with no new field | A forged record can then name the operator's token, and descendants of that are exempt. The inference for formats 1 and 2 also needs an empty `Ancestors`. |
| A local chain in new fields, and a fence | Chosen. |

It removed the check for local ancestors in a record, the restriction of imports to the first token, the setting `KeyCutoff` with its rule for format 7, and the
command's own selection of stored tokens. The source did not shrink, because the inference for tokens of formats 1 to 4 remains.

## Cost

- An import needs format 8. An imported token takes about 35 bytes more for each local ancestor.
- `node add` refuses an older key from step 1 of an offboarding on, and no longer only after step 3.
- In a successor, a revocation by holder takes two commits and two plans.
- An offboarding that ends the importer lists every imported token until `--keep-token` names the importer too.

## Limits

- Tokens that an earlier release has imported have no local chain.
- An export has both chains, for `backup undo` and `--revoked`. The next import replaces the local one, so that cluster no longer knows the earlier importer. Offboard before the export.
- A second independent test found [revocations that an import ignored](bug-import-ignores-unrecorded-revocations.md), and three more bugs, which are fixed too: [a race](bug-import-races-nested-prefix.md), and the loss of kept tokens through [an earlier command line](bug-earlier-command-line-revokes-imports.md) or [`--revoked-holder`](bug-revoked-holder-drops-kept-imports.md).
- An unrestricted token can revoke the operator's token first.

## The model test

`TestNoTokenEscapesARevocation` runs the service against the system shard's table. Before each commit of a revocation, other tokens create, replace, revoke themselves,
and import true and forged records. The model knows who has each secret. After a revocation by ID, by holder or an offboarding, and another import of the whole file, no
selected secret may be valid, and no revocation may take over 3 commits. 3,000 seeds pass.

| Part of the rule that was removed | First failing seed |
|---|---|
| The local chain in the system shard, or in the selection by ID | 2 |
| The importer in the review | 8 |
| The fence | 12 |
| An imported first token keeps its lineage | 12 |
| The condition on the cluster's first token | 126 |
| A record shares no ID with a stored token | 858, beyond the default of 200, so it has a test of its own |

The first version of the model was wrong: it expected the revocation of an importer to reach a token that someone else had imported, through a claimed creator.

That model ignored importers in a revocation by holder, and required no token to survive. It now does both. `TestSuccessorHasExactlyTheExpectedTokens` also compares the whole catalog with an independent
specification after each of 30 actions: provisional, final, repeated and forged imports, their flags, revocations by ID and by holder, prefixes and duplicate IDs. It has no concurrency.
The first version of the rule fails 155 of its 200 seeds.

| Bug that was put back | Failing seeds of 200 |
|---|---|
| Only the importer's own name | 3 |
| An importer's claimed creators are dropped | 1 |
| A revoked holder matches the importer | 20 |
| The file's first token with an ID wins | 28 |
| Every excluded ID is recorded | 2 |
| `--keep-created` excludes descendants | 10 |
| A holder's revocation has no scope | 5 |
| A token's tombstone excludes its ID | 70 |

Of 3,000 seeds, 10 then failed on the new rule: a revoked token with a duplicate ID kept `--revoked` from recording that ID. The command's names are now always recorded.
