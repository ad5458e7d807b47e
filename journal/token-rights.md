# Several prefixes, and create-only tokens

## Problem

A second `--prefix` silently replaced the first, and one stolen token overwrote 10,000 key records in 15 s, although its publisher only ever added keys.

## Create-only

| Option | Verdict |
|---|---|
| The coordinator reads the key first | Two writes can both find it absent. |
| A new field in the write and in the swap, with its own rule in the state machine | A second implementation of a condition, for merged writes, writes without an ID and imports each. |
| **Chosen:** the write gets `If-None-Match: *`, and the coordinator refuses the token without it | The shard already decides that condition at the commit. |

An import is refused without `if_absent`, and does not get it implicitly: a write reports its conflict, but an import would skip the keys and exit with 0.
Tombstones are dropped at a flush, so [the keys of such a token are not deleted](bug-create-only-revives-deleted-key.md) by default.

## Prefixes

The old field keeps the first of the sorted, disjoint prefixes. It is thus empty only for a token that covers every key, and each check of "has no prefix" stays right.
A scan visits the prefixes in order through its existing cursor, so the protocol's scan did not change. A listing costs one round of the shards for each prefix.
