# Unreachable values of the change feed delay a refilling node's readiness

Open. An independent test of disks inferred it from the code, and the simulator showed it.

**Symptom.** With 640 superseded values that no peer delivers, a node with an empty disk was ready after 209 s. With one such value, it is ready within a minute.

**Cause.** A pass fetches 64 values at a time, and waits for the timeout of each. Readiness waits for three passes without progress.

**Considered, not built.** A pass could end at its first timeout. But the node would then become ready without the reachable values after it, and a rolling replacement of disks could lose those.

**Test.** The expected failure `TestManyUnreachableValuesOfTheFeedDoNotDelayReadiness`.
