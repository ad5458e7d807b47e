# The fixes of earlier releases, and their costs

Most fixes of the releases `17a5f10` to `c3d337a` had a price in messages, syncs or waits. Each table states it as of that release, and later releases have changed some.
[The cost of each format](cost-of-formats.md#cost-of-formats-3-to-6) has the measured total on three nodes.

## c3d337a

| Fix | Cost |
|---|---|
| A divided import keeps later writes, and skips no keys, after a part was refused, stopped, evicted or late. | Format version 6, and the flags above. A shard stores up to 1,024 evicted runs. After a part has read an unfinished export, another file's parts may need `--earlier-input`. |
| An import or a restore of all shards fails if one of its shards is restored alone meanwhile, instead of succeeding without those keys. | Two commits in a shard that lacks the import's run |
| `node remove` leaves no object with all its copies in one zone. | It waits for the copies in a second zone, and for up to an epoch after that zone's return. |
| Identical writes without an ID get distinct `write_id`s, so resolving one gives no other's result. | The rate limit above |
| A write that is refused for a full disk or a restore cannot hide from a node with an old disk that it lacks another write's copy. | None |
| `relocation start` skips no data after the clocks were set back during an outage. | A rotation, more data, and up to 8 s for the request while a shard is unavailable |
| `offboard` does not succeed while a node that was added during it, or that took over an address during its step 4, has its old key. | Two more requests |
| Concurrent removals, replacements, changes of zones and approved stops cannot take too many nodes together. | More checks. A removal can wait for a reserved stop. |
| A node that was down during two rotations catches up with a state of several MB, and its shard keeps rotating. | That rotation waits for the node's transfer. |
| `backup create` saves a backup while the second zone is down. | It takes `--timeout` longer. |
| `status --check`, `ok-to-stop`, `node remove` and joins detect blocked TCP between zones or to new nodes, and take no slow link for a block. | Up to two checks of two TLS handshakes, with 9 KiB of padding each if the MTU exceeds 1,500, replace a report's ping of 82 KB, and a join checks for up to 4 s. A report misses a fault that passes handshakes but no data, and a block above 100 ms of round trip instead of 170 ms. |
| The read replicas of a hot shard no longer fill one member's link, which failed that shard's reads in simulated clusters of thousands of nodes. | From 256 nodes on, a hot shard runs more barriers. |
| In both clients, concurrent reads at a slow node hedge together, instead of one a second. | None |
| In Node.js, a timeout, an abort and `close()` end a download after a garbage collection too. | None |
| A power loss after `import`, `backup restore` or `token create` neither brings back a removed checkpoint nor loses the file of `--rejected`. | One directory sync for each save of a checkpoint |
| `ok-to-stop --wait` ends for a node of a very small second zone. | A rotation, and the node counts as down for the whole of `--reserve`. |
| Added nodes that have not started leave no gap in the survey gauges. | Up to twice the surveys while nodes join or drain |
| `node remove` learns its outcome if the remaining node of `--admin-url` stops during the drain. | One more request |

## cc7fc4f

| Fix | Cost |
|---|---|
| A divided import needs no checkpoint to keep later writes, also if a part fails, is interrupted or is duplicated. A checkpoint is refused for another file. | One more commit in every shard for each part |
| A complete import or restore succeeds if it cannot print its result, so no repetition erases later writes. | None |
| A write without an ID gets no other request's result, and a minority's wrong clock does not apply it twice. A repeated delete succeeds. | 5 bytes in a snapshot for each such result |
| After the loss of a zone, a reset finds the pages and values of a lagging survivor. | Up to one log entry a second for each shard and node with garbage, which stays while no other zone answers. On nearly full disks, one more sync for each overwrite. |
| `import` refuses an export that was killed at its start, or cut by a power loss. | Two syncs |
| `token revoke` reaches descendants through revoked tokens, or refuses. Long holder names neither fill the catalog nor delay `offboard`. A resumed token file activates no secret that a former operator may know. | Up to 16 bytes a revocation |
| `exposure` allows for clock steps during outages and reboots. Frequent maintenance requests do not starve `offboard`. | More rotations |
| Safety checks take no other node's answer at a shared URL. A node's health covers references that commit just after its start from an old disk. | Up to 64 probes, and 250 ms for each report in the first 30 s |
| Concurrent restart loops cannot stop a majority, or a group's only member in a second zone. | Two audit entries for each approval, and [longer waits](../docs/known-issues.md) |
| `backup restore` closes no shard while it could not store a large value, and works in a cluster that was created with a fast clock. | A probe of 80 KiB, and up to 9 s before a refusal |
| A brief jump of most clocks stops neither writes nor imports. After an outage, a retried write keeps its result for 15 minutes. | Shards keep more results after an outage. |
| A full write queue does not end a node. Logs, the cache and large requests keep to `memory_limit`. | That node answers 503 meanwhile. One that is short of memory caches less, and refuses more large requests. |
| In an overloaded cluster, both clients wait before a retry, and maintenance does not repeat its copies. | A wait of 1 s, and admitted reads of up to 400 ms. Imports then wait up to 1.2 s longer for a blocked node. |
| Small clusters rotate with a nearly full node, and with one that is down during a join or a drain. An abandoned address change blocks no restart. | A second state on that disk, and a slower start after a move |
| Elections on slow disks keep their votes, and slow holders cause fewer spare copies. | A split vote takes up to 4 s. One import on such disks took 144 s instead of 113. |
| A writer whose clock is up to 5 s ahead needs no system shard. | Its writes take up to 3 s longer while that is down. |
| Reads, writes, imports and exports cope with slow links, and with a blocked node behind a load balancer. | More connections, probes and duplicate bytes |
| `node remove` works through that node's own URL. A gap in the surveys silences no alert. The next backup deletes the files of killed ones. | None |

## 744e0c8

| Fix | Cost |
|---|---|
| After the loss of the system shard or of half of the nodes, [`backup salvage`](../docs/backup.md#salvaging-a-lost-cluster) keeps what the survivors have. | All data passes through one node. |
| `ok-to-stop` and `node replace` never approve the only holder of a value, and `--wait` follows changes of the roster. | More refusals |
| Where one zone has half of a group, another has synced each acknowledged write. | One more round trip and sync there, and up to four more requests a second for each shard while a zone is down |
| Log damage after a power loss is repaired or refused. A directory opens after an interrupted start. | Each batch is written twice. A lone synced write took 565 to 779 µs instead of 409 to 517. |
| Beyond k old disks, a loss is also reported after restarts and compactions, and the intact log is kept. | A member that missed a seal keeps its log at least 4 s longer. |
| After a restore, no earlier import, part or proxy's copy overwrites a later write, and no saved write resolves as `failed`. A shard that was lost during a rotation can be restored. | `--shard` takes 2 s longer, or up to 5 minutes if a writer's clock was ever that far ahead. |
| Empty disks give a replaced group no lease, and added nodes count only once they have joined. | Each first join makes every node read the system shard. |
| No import with a checkpoint exits with 0 after skipping keys because of another file, or because a restore has undone it. Go's `Import` does not read its caller's buffer after it returns. | A part can wait for an earlier one, and takes one more commit in every shard. |
| `offboard` and `rotate` rest on the order of events, and `exposure` allows for clocks that were ahead. | Some data moves twice, and each clock step costs a rotation. |
| No token can evict the others' audit entries, starve changes, or fill the catalog with revocations. | Up to 2.3 MiB a node. An administrator can create a secret again whose revocation was dropped. |
| A revocation reaches a renamed token's descendants, `node add` refuses every key that this version replaced, and the redacted status reveals no running member. | 8 bytes for each replaced key |
| Repeated writes without an ID do not stop relocation, succeed while their page is blocked, and return no old version. | One more result each, and up to 7 lookups in memory for the shard's other writes |
| A cluster of 3, 5 or 6 nodes rotates while one is down, and a slow relocation keeps its progress. | The other nodes store two states of each shard meanwhile. Some values are copied repeatedly. |
| An interrupted restore can be repeated over a lost value, and reopens the shards if a key has changed. | The rest of that shard is imported again. |
| Most writes are saved with syncs of 1.5 s. | Such a write can take 8 s, and an election on a newly slow disk up to 4 s longer. |
| Large writes, batches, imports and restores complete on slow links. Go reads recover from dead idle connections, and from a blocked node behind a load balancer. | A hedged write from 64 KiB on sends a probe every second. A slow answer can cost new connections. A read makes 12 or more attempts in 2 s at a single URL, instead of 5. |
| Writes resume after a client's clock is corrected, and after a brief jump of the nodes' clocks. A cluster that was created with a fast clock accepts them. | A shard keeps results longer after an outage of under 24 minutes. |
| An export that is cut off at a full pipe or disk is refused by `import`. | A system call for each 4 KiB |
| `status` answers while many shards are down. The alerts cover total outages, repaired blocks, and diverged or full shards. | Up to one pending query for each shard |
| A moved node keeps its new address across a prompt restart. | A temporary file |
| From 32 shards on, `backup create` replaces its earlier file again. | One read of 4 MiB |

## f5f1d7e

| Fix | Cost |
|---|---|
| Every write or delete after an import's start wins over it, and none of its requests takes effect after its result. | 2 to 5 commits for each shard, and up to 4 MiB of deleted keys in each |
| A failed, repeated or concurrent restore erases no later write, lowers no version, and makes no saved write `failed`. | One more scan, and four commits of the system shard |
| `backup restore --shard` keeps the newest committed state of the remaining members. A restore can replace a page that has no copy left. | It rewrites the shard. A restore over other data reads each page twice. |
| A truncated response, an aborted upload or a failed export is never taken as complete. | 20 bytes for each response |
| A write is `failed` only if its shard says so or nothing was sent. It takes effect once behind a resending proxy, and resolves for 15 minutes. | 9 bytes for each write |
| A replaced group gets no lease from an outdated roster, or from old disks below two thirds of the roster. | Without the system shard, restarted nodes need two thirds of the roster. |
| Below 10 nodes, old disks lose no write while one holder is intact. Above, a returning holder reports the loss. | One more sync in an idle group. A single node starts 1.2 s later. |
| Node removal and replacement count only verified copies, and no copy is placed on a removed node. | A drain or revocation repeats running flushes and relocations. |
| A damaged or truncated log is refused, once this version has opened its directory. A damaged copy is replaced, and no longer stops its node. | One more sync a second. Each start reads all tables, and replays its logs twice. |
| Every stored value has a copy in a second zone. | Such writes and relocation stop while no second zone answers. |
| Offboarding keeps the operator's token, finishes with nodes down, and cannot be delayed or undone by an earlier request. Restores are audited. | One more request for each action |
| A node that missed a key replacement rejoins. | One more round trip for each new stream |
| A restarted or lagging member counts again within seconds. An election keeps a rotation's progress. | About one election for each restart and group. An overdue group may replace its leader 8 s later. |
| Deletes free full disks, and the copies of failed and refused writes are collected. | A reply for each deletion notice, and a sync when space is short |
| Write results stay within 3/8 of `memory_limit`, and expire after an outage. | At 256 MiB, a large cluster's shard sustains about 300 writes/s instead of 920, by calculation. |
| A blocked key no longer fails its shard's other keys, and a breaker ends with its fault. | A breaker opens up to 1.5 s later. |
| The reads of unresponsive members spread over all others. | One shuffle for each attempt |
| Clients leave slow nodes, and adapt batches and scan pages to slow links. | 12 simultaneous writes of 1 MiB at 20 Mbit/s took 7.1 s instead of 5.8 s. |

## 17a5f10

### Safety fixes

- Every cluster of 2 or more nodes tolerates one old or empty disk. A node notices an old disk image, and refills it.
- Copies are spread over zones. Missing ones are restored, and `status` shows them.
- Replicas that differ, also since before the upgrade, converge or refuse. `status --check` then exits with 2 until `cluster acknowledge-divergence`.
- A node exits when its data files are deleted, moved or replaced, and refuses a directory whose write-ahead logs are missing.
- An HTTP/2 `PUT` with a wrong `content-length` no longer stores a truncated value.
- Removed nodes stop serving before a restored shard opens.
- Once `token revoke` has exited with 0, no node accepts the token.
- Clients accept only answers from their own cluster and to their own request.
- `status --check` and `node ok-to-stop` count stalled and full disks, and `status --check` fails on an expired certificate.

### Other improvements

- From 16 nodes on, a cluster that lacks processor time refuses excess reads early. [Its goodput can still collapse](../docs/performance.md#present-misses).
- A flood of reads at a tenth of the nodes stops there, and a shard that is down no longer fails the others. A node keeps serving under floods of TLS handshakes, large reads and unknown tokens.
- Reads of busy clusters and hot shards are faster, one key takes hundreds of writes a second, and concurrent large writes succeed on slow links.
- Packet loss and congestion no longer multiply peer traffic, and a shard state above 64 MiB no longer stops rotation.
- `GET /v1/batch`, `GetMany` and `getMany` read up to 32 keys in one request. Both clients refresh and can save the endpoint list, and reuse the connections of a few nodes.
- Clients hedge more gently, and a congested cluster declines early hedges, so slow answers no longer multiply the load.
- The JavaScript client targets Safari 16, reads through a compressing proxy, and polls without a preflight.
- `offboard` starts to move data at once, with the named prefixes and the most-read keys first, and resumes a paused relocation.
- Administration works through any few nodes, including `audit`. Actions before this upgrade stay in each node's `audit_file`.
- Adding, removing or replacing a node moves only that node's share of the data.
- Deleting keys frees disk space, also in an idle or a full cluster. A write to full disks fails at once with `disk-full`.
- `peer_addresses` recovers a cluster whose addresses have changed. `node add` applies a corrected `public_url`, `host` or `zone`, and a node with TLS advertises `https`.
- `status`, `node list`, the metrics and two alerts show software versions and certificate expiry.
- A node ignores SIGHUP and SIGPIPE. `import` and `backup restore` fit nginx's default body limit, and `Expect: 100-continue` works on an idle connection.
