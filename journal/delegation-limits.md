# Limiting a token with a prefix

An `admin` token with a prefix could exhaust a node's [memory](bug-admin-request-exceeds-memory-limit.md), [every node's memory](bug-token-catalog-exceeds-memory-limit.md),
[the disks](bug-refused-actions-fill-disk.md) and [the processors](bug-revocation-occupies-processors.md). It can create further tokens, so a limit needs an owner that it cannot multiply.

## Whom to charge

Only the last option was built.

| Owner | Verdict |
|---|---|
| The token, or its prefix | A child with a longer prefix starts with a new budget. |
| All tokens with a prefix together | One thief then blocks every other newsroom's administrator. |
| The first ancestor that is no valid token without a prefix | It needs no new field, but a scan of the catalog before each request. All that a revoked operator has created would share one quota. |
| The **delegation**: the first token with a prefix, whose lineage its `admin` descendants record | Chosen. The field needs format 8. |

## What to limit

A limit on the rate of actions does not bound a disk: 10 a second are about 1 GB a day. Refusing actions only when the disk is nearly full would let the thief stop the writes first.
So the limit is in bytes a day. It includes the bodies, which also bounds the tombstones that a loop of creations and revocations leaves.

An action that has started is not cancelled when its client leaves, because a committed revocation must still reach the shards. Its cost is now linear in the catalog.

## What remains

These are reasoned, and were not run.

- The daily budget is in each node's memory. A restart renews it, and a thief who reaches many nodes can leave enough tombstones to fill the catalog, which then drops the oldest.
- The limits add up over the delegations that a thief holds.
- Before the finalization of format 8, and for tokens from before it, each `admin` token is a delegation of its own.
