# A part that was refused for an assumed start counted as complete

**Found by** an independent test of divided imports.

**Symptom.** A part stopped while reading, and a restore changed keys. Part 1 of a new import was refused, because it assumed the stopped part's start. With `--earlier-input other`, part 2 then succeeded and ended that import. Part 1 started another, and overwrote the writes since part 2 started: 19 of 40 with real nodes.

**Cause.** `recordClosedPart` counted the refusal as final, although the flag removes its reason. So does an earlier part that expires, or reports another input. A reset shard compared its reset with the assumed start too.

**Fix.** Only an outdated *confirmed* start is final. For an assumed one, each shard keeps the run and its confirmed start, as after any other failure, and the error names the flag.
A separate list of refused parts was rejected. The shards that the restore did not change cannot know why a part was refused, and the list misses a refusal that follows the other part's success.

**Cost.** Format version 6, because replicas must apply old log entries as before. The parts are refused until they have `--earlier-input other` or the stopped part expires, instead of once each.
An older command line that resumes a checkpoint still completes the refused part.

**The rest.** An independent test of divided imports found that a refusal by cc7fc4f still counted as final after the upgrade, which lost 21 of 40 writes. Its record equalled that of a complete part.
[Named imports](named-imports.md) fixed that: no part ends an import, and the upgrade ends every open one. They replaced the states and tests below, and `TestRequestsOfThePreviousRelease` shows the refusal of an old part.

**Tests.** `TestPartsShareTheirStartAfterARefusalForAnAssumedStart`, `TestPartThatIsRefusedForAnAssumedStartKeepsLaterWrites`, `TestPartsShareTheirStartAfterAResetRefusesAnAssumedStart` and `TestRefusalOfFormatFiveCountsForAnAssumedStart`.

## States of a divided import

Each shard has its own table, and no command is atomic across shards.

| State of a run | Entered by | Its start counts for other parts as | Counts towards the end |
|---|---|---|---|
| Reading, killed or abandoned | Opening without an input digest | Assumed, unless the heads differ or they have `--earlier-input other` | No |
| Joined | Opening with the digest, also if an assumed start refuses it | Confirmed | No |
| Suspended or aborted | A failure | Confirmed, in the run or the shared record | No |
| Prepared | `prepare`, before the result | Confirmed | Once all are, the system shard refuses new runs. |
| Complete | `complete`, after the result or a final refusal | Confirmed | Once all are, the shared record is deleted. |
| Duplicate | Starting before the last `prepare`, and outliving the import | Nothing | No |
| Late | Starting between the last `prepare` and the last `complete` | Nothing; it is [refused](bug-late-part-succeeds-as-duplicate.md) | No |
