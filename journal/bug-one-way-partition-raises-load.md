# A one-way partition that leaves a shard running raises the load

Fixed. **Found by** `TestNetworkFaultsBarelyRaiseTheLoadOfReads/one_way_thirds`, when its groups were drawn differently. Its onset had 1.33 times the healthy messages, against a limit of 1.25.
The idle test of that fault had 4.11 times, against 4. In that draw one shard seems to keep a majority, so its members go on with barriers and renewals of their leases.

The absolute load had not risen: at `e1b54227` and after the changes for busy links, the onset had 295 to 334 and 296 to 342 messages a second on 28 other seeds. But barriers had lowered the healthy load from 280 to 267.

**Fix.** A node confirmed its own impairment with a second survey even if most peers had left the first unanswered. It now skips that, which saves the survey and limits its reads sooner: 307 messages instead of 357.
Members whose lease has expired poll the roster half as often, and [the longer wait of a status](bug-stall-reports-degraded-shard.md) repeats no request.
