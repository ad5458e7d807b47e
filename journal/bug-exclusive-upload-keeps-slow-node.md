# A large write aborted its healthy hedge

Fixed for uploads of up to 5 s. An independent test of the write fixes found it: `check2-writes-exclusive-upload-keeps-slow-node`. [The fix for slow uplinks](bug-upload-hedges-starve-write.md) caused it.

**Symptom and cause.** At 3 Mbit/s, a write of 1 MiB failed at a flooded node, or at a paused one behind a load balancer. Its URL still answered probes, so the client aborted the hedge after 2 s.

**Fix.** In both clients, a hedge whose URL answers probes gets 5 s, and no third upload runs meanwhile. A longer time would fail the write at 1 Mbit/s without any fault, because `fetch` does not show which upload advances.

**Cost.** On a slow uplink, a write takes about 1.5 s longer.

**Still open.** Below about 1.8 Mbit/s, a write of 1 MiB whose first node is flooded still fails, with a true outcome.

**Tests.** `TestSlowHedgeOutlastsAFloodedNode`, and its twin in `sdk/js/test/slow-network.test.ts`. `TestVerySlowHedgeOutlastsAFloodedNode` is expected to fail.
