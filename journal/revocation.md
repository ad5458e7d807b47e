# Revocation on a node with a stale catalog

## Problem

A node authorized administrators from its own catalog whenever the system shard did not answer, and trusted a refresh for 1 s.
A node that was paused across a revocation and a rotation thus showed the new layout to the revoked token. Listing, scans,
resolving and the repetition of a saved write never checked the catalog's age at all.

## Options

| Option | Result |
|---|---|
| `revoke` waits for every node | One blocked node stops every revocation. Not built. |
| A lease on the catalog, which `revoke` waits out | It assumes that a monotonic clock runs during a pause. Not built. |
| The system shard confirms every request | A blocked system shard stops backups, resolving and metrics. Used for placement and changes only. |
| Each reply of a data shard carries its floor | It costs no request, but each route must pass its token down, and a new route is unsafe by default. Kept for writes. |
| Any one shard confirms | Chosen for the other data routes. `revoke` ends only when every shard has the floor, so a node whose catalog reaches the floor of any shard knows every complete revocation. It costs a barrier, which concurrent requests share. A backup of 12,000 keys on 20 nodes took 5,577 to 5,756 peer requests in three runs, and 4,329 to 4,809 without it. |

- A query is confirmed after its answer is computed, and an action after its body is read. Otherwise a client could start a
  request, wait for its revocation and the next rotation, and then finish it.
- Refreshes were paced to two a second, against floods of invalid tokens. That would have limited a layout scan to two pages a
  second, so only the lookup of an unknown token is paced now.
- Removing the wait of 1 s from `revoke` failed a test: a write through a node without the new catalog was refused by its shard,
  which is a 504 and not a 401. The wait stays for that reason alone.

## What remains, and why

- A node that reaches no shard shows health to a revoked token if half of the nodes have no newer catalog. Above 128 nodes, a [sample](fan-outs.md) shows that.
- The recovery of a stalled system shard cannot ask that shard. It uses any data shard's floor, or else needs half of the nodes to
  have no newer catalog. A revoked token passes only if all of those missed the revocation or lost it with their disks.
- `token revoke ID` spares the tokens that this one created. Otherwise the renewal of an administrator's token would revoke every
  publisher's. `--holder` revokes them.
- A prefix without a separator covers longer names. Keys are bytes, so the cluster knows no separator to require.
- A stolen token works until it is revoked, since the thief's request equals the owner's.

An `admin` token with a prefix could read every group, which the documentation admitted. The keys of any prefix hash to all
shards, so no part of the layout belongs to one prefix. Such a token now sees none.
