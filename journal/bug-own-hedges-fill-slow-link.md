# Hedges of concurrent calls fill the client's slow link

Open for reads. The [stall detector](client-stalls.md) has fixed the test of writes. An independent test of the clients found it.

**Symptom.** No node has a fault. At 2 Mbit/s, `GetMany` for 128 keys of 5,000 bytes needs 2.7 s, but made over 30 attempts and timed out in 12 of 16 trials.
At 128 kbit/s, up to 5 of 30 concurrent writes of 3,000 bytes ended as `unknown`.

**Cause.** Each read observes only its own progress, so one that waits behind the client's other responses looks like one at a blocked node. Writes postpone each other's duplicates [only from 4 KiB on](bug-medium-upload-hedges-starve-writes.md).

**Failed attempts.** Both were made in the Go client.

- One comparison download a second for each client, and up to 1 s of postponement by the downloads of other calls: 3 of 8 trials still failed, against 8 of 8. It would also let one slow node delay the hedges of other reads, so it was not kept.
- Counting bodies from 1 KiB on: 4 of 4 trials passed, but the slowest took 14.9 of its 15 s, against 9.3 s without hedges. It would delay the hedges of common writes while nodes are blocked, so it was not kept.

**Test.** The reads of `TestConcurrentCallsCompleteOverASlowLink` are expected to fail.
