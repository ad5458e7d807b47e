# Which test checks which promise

The [promises](../docs/guarantees.md) are tested, not proved. Random seeds rarely reach a given interleaving ([planted-bugs.md](planted-bugs.md)), so each known case also has a script.
`TestSeeds` checks S1 to S5 on each seed's history, and `chaos.yaml` injects every process and disk fault into real processes. Only `power-loss.yaml`, on several machines, tests a real fsync.

A test without a package name is in `internal/sim`. A name that ends in `.yaml` is in `scenarios/`.

## S1

| Case | Test |
|---|---|
| Flipped bits in logs and copies | `TestFlippedBitsAreDetectedAndAuthorizeNoDeletion` |
| Every flipped bit and truncation of a record | `internal/protocol/wire`: `TestDiskRecordDetectsEveryFlippedBitAndTruncation` |
| Damaged and truncated store files | `internal/server/storage`: `TestDamageAtOpenOrScanSaysWhatToDo`, `TestTruncatedManifestGivesAnOldStateOrAnError` |
| A request body that is cut short | `internal/server/httpapi/listener`: `TestTruncatedBodyIsNeverStored` |

## S2

| Case | Test |
|---|---|
| Delayed barrier replies | `TestOldBarrierReplyDoesNotSatisfyNewerRead` |
| A member that lags | `TestLaggingAskerWaitsForMissedWrite`, `TestLaggingAskerWaitsForMissedImport`, `TestUnblockedMemberServesNoStaleRead` |
| Relays and read replicas | `TestRelayedReadNeverJoinsSentRequest`, `TestHotShardGetsReadReplicas` |
| Rotation | `TestDelayedInstallDoesNotReviveRetiredGroup`, `TestPrecopyWithoutSealIsNotState`, `TestMemberThatMissedSealDoesNotServeOldState` |
| Writes during a flush | `TestWritesDuringFlushStayInRecent`, `TestConditionalWriteRejectsLookupInReplacedPage` |
| Imports beside writes | `TestImportDuringWriteKeepsTheWrite`, `TestImportBesideLiveWrites` |
| A holder that missed a delete | `TestKeyStaysDeletedWhenOldHoldersReturn` |
| No false absence | `TestSurvivorOfRestartAndMajorityLossReportsNoAbsence`, `TestClusterWithEveryDiskEmptyRefuses` |
| Delayed and repeated commands | `internal/protocol/index`: `TestStateMatchesMapUnderDelayedAndRepeatedCommands` |

## S3

| Case | Test |
|---|---|
| Power loss | `TestWriteSurvivesPowerLossWithOneEmptyDisk`, `TestSwappedPauseAfterPowerLossLosesNoWrite` |
| An old or empty disk | `TestMemberWithLostDiskFormsNoMajority`, and the counterexamples in `internal/protocol/tstore/recovery_*_test.go` |
| Small and shrunken groups | `TestRestartedMembersWaitForAnIntactDisk` |
| Past the bound, replicas converge | `TestReplicasConvergeOrRefusePastTheBound`, `TestDivergedReplicaConvergesAndIsReported` |
| Past the bound, the check fails | `TestCheckFailsAfterAllDisksAreRolledBack` |
| Crashes and failed syncs in the store | `internal/server/storage`: `TestCrashKeepsEveryAcknowledgedWrite`, `TestDiskErrorStopsTheStoreAndLosesNoAcknowledgedWrite` |
| A retried or rejected swap deletes no live object | `TestRetriedFlushKeepsLivePagesAndLaterWrites`, `TestRejectedRetryOfCommittedSwapDeletesNothing`, `TestRelocationDuringFlushLosesNoValue` |
| Nor does collection | `TestEqualBytesWrittenTwiceAreTwoObjects`, `TestReferenceBelowWatermarkIsRefused`, `TestWatermarkStopsAtOldestLiveObject` |
| Repair | `TestReadReplacesDamagedAndLostCopies`, `TestCopiesThatNobodyReadsAreReplaced`, `TestOldDiskIsRefilledBeforeTheNodeReportsItsCopies` |
| Every node is replaced | `TestRosterIsReplacedWithoutLosingData` |

## S4

| Case | Test |
|---|---|
| The quorum is cut after one member has stored the write | `TestWriteWithoutQuorumIsUnknownUntilResolved` |
| Outcomes over HTTP and in the client | `internal/server/httpapi/publichandler`: `TestBackendErrorsKeepTheirOutcomeAndLoseTheirText`; `client`: `TestWriteOutcomes` |

## S5

| Case | Test |
|---|---|
| A lost reply, an overwrite and a retry | `TestRetryAfterOverwriteReturnsFirstResult`, `TestCrashMakesAPendingWriteUnknown` |
| Retention and clocks | `TestResultLastsFifteenMinutesAndThenExpires`, `TestOneWrongClockCannotExpireWriteIDs`, `TestMinorityOfWrongClocksDoesNotAffectCutoffs` |
| An ID that is used again | `internal/protocol/index`: `TestWriteIDIsBoundToItsKeyAndRequest`; `internal/server/httpapi/publichandler`: `TestWriteIDsAndResolve` |

## Under attack

| | Promise | Scenarios | Scripts |
|---|---|---|---|
| A1 | Every read of a key that was written after the cutoff is right within 2 s. | `insider.yaml`, `flood.yaml`, `moving.yaml`, `cold-clients.yaml` | `client`: `TestReadReachesSixteenNodesInTime` |
| A2 | The same for older and absent keys, once the oldest live placement is newer than the cutoff. That takes up to one relocation period. | `censorship.yaml`, and `censorship-exposed.yaml` for the time before | `TestExposureAgeFallsWithRelocation` |
| A3 | From 37 reads/s a node, the busiest unblocked node receives at most 4 times the mean number of requests in any 10 s, also when one key or shard takes most reads. | `breaking-story.yaml`, `hot-shard.yaml`, `shifting-ranking.yaml` | `TestHotKeyIsRelayedWithinLoadRatio`, `TestHotShardGetsReadReplicas` |
| A4 | 99% of the writes are acknowledged within 5 s. | `insider.yaml`, `flooded-leader.yaml` | `TestFloodedLeaderIsReplacedWithinOneSecond` |
| A5 | A read costs at most 1.5 times as many peer requests as without the attack. | `flood.yaml`, `moving.yaml`, `censorship.yaml`, `probing.yaml` | `TestFastMovingBlockStaysWithinPeerRequestRatio` |
| A6 | A node receives at most 300 KB/s of maintenance traffic, at 4,096 nodes with default settings. | Every report measures it, at that run's size and settings | None |
| A7 | Latency and load return to normal within 10 s after the faults end, unaided. | `flood.yaml`, `moving.yaml`, `overload.yaml` | `TestRetryStormIsShedAndEndsUnaided` |

## Other checks

| Property | Test |
|---|---|
| A revoked token is refused once every shard has raised its floor, also by a node with a stale catalog | `TestRevokedTokenIsRefusedOnNodeWithStaleCatalog`, `TestNoRouteAcceptsRevokedTokenFromStaleCatalog` |
| Disk use levels off under endless overwrites and deletes | `TestDiskUseLevelsOff` |
| The wire and disk encodings change only with a new format version | `internal/protocol/wire`: `TestEncodingMatchesGoldenFileOfFormatVersion`; `internal/protocol/index`: `TestPageEncodingMatchesGoldenBytes` |
| The protocol code does no I/O, and uses no global clock or randomness | `internal/protocol/core`: `TestImportsPointDownAndProtocolIsDeterministic` |
| A decoder allocates at most 256 bytes for each byte of input | `internal/protocol/wire`: `FuzzDecodeMessage`, `FuzzDecodeCommand`, `FuzzDecodeDiskRecord` |
| No page, log entry, peer message or disk record panics a node | `internal/protocol/index`: `FuzzPage`, `FuzzApply`; `FuzzHandleMessage`, `FuzzStartNode` |

## Failures that other stores have had

| Report | Scenario | Test |
|---|---|---|
| etcd#20418 | Old barrier replies arrive during a newer read | `TestOldBarrierReplyDoesNotSatisfyNewerRead` |
| nats-server#4162 | A read through a member that was just unblocked | `TestUnblockedMemberServesNoStaleRead` |
| redisraft#18 | All nodes restart, and then a majority dies | `TestSurvivorOfRestartAndMajorityLossReportsNoAbsence` |
| scylladb#7258 | The quorum is cut during a write | `TestWriteWithoutQuorumIsUnknownUntilResolved` |
| etcd#14092 | A retry after another writer's overwrite | `TestRetryAfterOverwriteReturnsFirstResult` |
| scylladb#15243 | A holder misses a delete | `TestKeyStaysDeletedWhenOldHoldersReturn` |
| etcd#10254 | A restart with an empty or an old disk | `TestMemberWithLostDiskFormsNoMajority` |
| nats-server#7567 | A paused minority, a power loss, and another paused minority | `TestSwappedPauseAfterPowerLossLosesNoWrite` |
| nats-server#7549 | Flipped bits and truncated files | The tests of S1, and `TestReadReplacesDamagedAndLostCopies` |
| tikv/client-go#1001 | Every node answers "busy" | `TestRequestsEndByDeadlineWhenEveryPeerIsBusy`; `client`: `TestBusyClusterIsNotAmplifiedAndReadsEndByTheirDeadline` |
| consul#12593 | Clients retry at once and without limit | `TestRetryStormIsShedAndEndsUnaided`; `internal/server/httpapi/publichandler`: `TestOverloadIsRefusedWithRetryAfter`; `overload.yaml` |
| foundationdb#1045 | One key takes a third of the reads, and its known holders are blocked | `TestHotKeyIsRelayedWithinLoadRatio`; `breaking-story.yaml` |

## Attacks

| Action | Defence | Scenario |
|---|---|---|
| Block any 10% of the nodes: fully, inbound only, or from their peers | Groups and copies have moved since the cutoff. Every hop hedges. | `insider`, `block-inbound`, `block-peers` |
| Flood them, so that they lose 40 to 90% of their packets and receive valid reads | A node that loses requests to many peers sheds its clients. A leader that stops committing is replaced. | `flood`, `flooded-leader` |
| Flood them with valid reads and no packet loss | The [forwarding budget](../docs/architecture.md#under-attack-and-overload) | `flood-distinct`, `flood-absent`, `flood-one-shard`, `flood-large`, `flood-spread` |
| Pulse or move the attack | Suspicion only orders candidates, so a wrong one costs a hedge. | `pulsed`, `moving` |
| Read one key, or many keys of one shard, at a high rate | Relays and read replicas | `breaking-story`, `shifting-ranking`, `hot-shard` |
| Block every copy of one publisher's keys | Relocation | `censorship` |
| Block the endpoints that clients try first | Clients pick at random and hedge | `cold-clients` |
| Use the stolen node keys | A peer must prove that it receives at its roster address ([Transport](transport.md)). | `stolen-secrets` |
| Block candidates and time its own reads | Groups rotate faster than they can be found. | `probing` |
