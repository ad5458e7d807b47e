# A restore closed every shard although the second zone had no peer TCP

**Found by** an independent test of [an earlier fix](bug-restore-closes-full-cluster.md): `check3-nodes-restore-probe-misses-blocked-tcp`.

**Symptom.** A restore of 100 KB values failed after 120 s, and all reads then got 503.

**Cause.** The probe before the closing had 16 bytes, so datagrams carried it.

**Fix.** The probe has 80 KiB, which needs a stream.

**Cost.** That put. In this state, a restore of only small values is refused too.

**Test.** `TestDiskSpaceProbeFailsWhileTheSecondZoneHasNoStreams`.
