# No client can write for 5 minutes after a waiver of the system shard

**Open, and now reported. Found by** an independent test of write IDs, with `repeated_put_has_no_way_after_waiver`.

**Symptom.** Every client library sends an ID, and gets 410 until [the horizon](write-id-horizon.md). A repeated PUT without an ID gets 428, whose only advice was to send one. `status --check` exited with 0, two clients dropped the time from the error, and the command line advised a repetition that could never succeed.

**What has changed.** `status` prints the horizon, and `--check` exits with 2 until then. The errors of all three clients and the command line have that time. The 428 also names `If-Match`, which works at once. `node recover-without` no longer prints an estimate, which was 10 s early.

**Why a client does not send the write again with an ID dated at the horizon.** The new ID itself is safe, because no history has seen it. But two IDs for one write are safe only if the first has never taken effect, and 410 does not say that:

- A client cannot know that its attempt was the only one. A proxy or a browser may resend it, and only the last answer returns. The first copy may be saved before the switch and kept, so the write would apply twice, and could undo a later one.
- The caller may have stored the first ID, and would resolve the wrong one after a crash.
- The catalog would record a lead of 5 minutes, for which each later switch or reset keeps its shard closed, for reads too.

A client that learns the horizon first, and dates the only ID of its *next* write there, avoids the first two. It still has the third, unless IDs at the horizon are exempt from that record and covered otherwise. That was not built.

**Further options,** reasoned and not built.

| Option | Verdict |
|---|---|
| Accept a lead only once majority + k members have stored it, and trust the record after a waiver | A waiver is also for more than k old disks, so a failed write could take effect. One stopped node of three would refuse a fast writer. |
| Count the 5 minutes from the members' restarts | It holds only if those members were in every majority of the lost history, which a rotation to a shrunken group or a growth breaks. |
| A client repeats a call that it began after the switch, with an ID at the horizon | No copy of that call has reached the lost history, which removes the first objection. It still needs the exemption above in the nodes, and a change of each client. Released clients and callers' own IDs would go on failing. |

**Tests.** `TestImportWaitsForTheWriteDelayAfterAWaiver` covers the reports. `TestRepeatedPutIsSavedAtOnceAfterAWaiver` is the expected failure.
