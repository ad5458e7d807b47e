# Writes without an ID

**Problem.** A node cannot distinguish a new request from a proxy's copy, so it [derives an ID from the request](bug-write-without-id-resent.md). It also returned that ID, and promised to resolve it.
That promise needed IDs that are unique across nodes and restarts with no stored state. [Time slots](bug-derived-id-collision.md) limited a node to 34 identical requests a second in a cluster of 4,096, and still collided after a clock step.

**Decision.** The ID stays inside the cluster. It has UUID version 8, and the API accepts only version 7, so a client cannot name one even by computing its hash. These parts went with the promise:

| Part | What it was for |
|---|---|
| Time slots, their rate limit, and a second estimate of the cluster time in the HTTP handler | Distinct returned IDs |
| A salt in each command and result | Detecting a collision |
| A special status for the cancellation of a derived ID | A copy might be saved under another ID. |
| A catalog commit before such a cancellation, and stricter refusals after a reset | A reset might lose that cancellation. |
| [Generation markers](bug-kept-key-write-resolves-as-expired.md) | Resolving a repeated version after a restore |

One rule remains: once a request has a result, an identical one changes no value, and gets only an answer that is true both for a copy and for a new request.

**Wrong guess.** Hiding the ID does not remove the need to detect collisions. The nonce has 24 bits, and the first collision bug involved no returned ID: 3 to 8 of 10,000 requests got another's result.
But a derived ID already contains the request's hash, so the fingerprint of its result was redundant. It is now random, apart from [32 bits of the token](bug-undo-reverts-identical-write.md), the existing check for a reused ID detects a collision, and the coordinator draws again.

**Rejected options.** These were judged by reading, and not built.

| Option | Why not |
|---|---|
| Answer 428 to every request without an ID | `curl -X PUT` must work. |
| Answer 428 to every identical request | Running one `curl` command twice would fail, and so would a job that publishes unchanged values. |
| One ID for all identical requests, with no nonce | A duplicate of the node's own proposal would look like another request. A saved compare-and-set would then get 412 after a change of leader, and a duplicate could store a value that was already collected. |
| Drop the key markers | [A repeated write would fail while its page is blocked.](bug-identical-write-needs-blocked-page.md) |
| A second index of the results, by key | It saves the lookups for each minute and the key markers, but needs as much code, more memory than a result is budgeted, and still a page lookup after a reset. |
| A 48-bit nonce with a shorter hash | Requests with equal hashes would have to be scanned, and a writer can construct those. |

**Clients.** Both libraries detected [a proxy that removes the ID](bug-removed-write-id.md) by the other ID in the response. They now require their own ID with every outcome. The earlier libraries cannot detect such a proxy any more.

**Upgrade.** A copy that spans the upgrade must find the old result, whose ID has version 7. So the first command of format 7 records the time of the newest one, and a lookup tries both versions up to that time.
An independent test on 3 nodes broke the first design twice:

| First design | Result | Now |
|---|---|---|
| Copy each old result to its version 8 ID. Moving it would resolve a returned, saved ID as `failed`. | After 70,000 plain writes with a limit of 131,072, the upgraded shard refused 20 of 20 writes. It would have until the results expired. | No result is copied. |
| A returned ID without a result is an ordinary ID. | It resolved as `failed` while a proxy's copy was visible, which breaks S4. c3d337a answers `expired`. | It resolves as `expired` if an identical request may be saved. Otherwise its cancellation also stops later copies. |

A request that was sent again under such an ID was an ordinary write. On 3 nodes it took effect besides its saved copy, and overwrote a later write.
The hash in the ID identifies such a request, so the coordinator now resolves the ID instead, and stores nothing. A rule in the state machine was
rejected: a result that appears in the middle of a merged command could leave the merged writes without the value that overwrites them.

**Tests.** `index/identical_writes_test.go`, `publichandler/write_id_test.go`, and `TestHistoryBehindFaultyProxy`.
