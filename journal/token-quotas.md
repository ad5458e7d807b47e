# Sharing a shard's limits between tokens

A shard refused all writes at 1,048,576 results or 16 MiB in `recent`, and one token could reach either. An import with 128 `cancel` IDs
recorded 128 results in each of its shards, and cost one unit of the rate limit.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Rate limits alone | They apply to each node, and a token need not have one. |
| Counts in the leader's memory | Each rotation forgets them, so a token takes its share of the rest again every minute. |
| An owner in every result and record | Exact, but it enlarges every rotation and page for a rare case. |
| A fixed share for each token | The usual cluster has one busy token, which would lose most of its capacity. |
| Replicated charges above half of a limit, which shrink in proportion as space is freed | Chosen. It costs 9 bytes a log entry, and at most 64 charges in a state. |

The price is that a single token can sustain 690 writes a second in one shard instead of 920 (the limit over the 19 minutes of retention).

## Measurements

One node and one shard, for 75 s. A second token writes about 19 times a second.

| Greedy token | Second token's refused writes at 3741562 | With the change |
|---|---|---|
| No rate limit, imports with 128 `cancel` IDs | 798 of 1,220 | 0 of 1,390 |
| No rate limit, 48 writers of 1 kB keys | 249 of 1,190 | 0 of 1,225 |

That is the gain of the quota alone. Charging `cancel` IDs to the rate limit took a token with a limit of 10 from 759 such imports to 6.
