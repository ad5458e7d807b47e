# A large write aborted its healthy hedge

Fixed. An independent test of the write fixes found it: `check2-writes-exclusive-upload-keeps-slow-node`. [The fix for slow uplinks](bug-upload-hedges-starve-write.md) caused it.

**Symptom and cause.** At 3 Mbit/s, a write of 1 MiB failed at a flooded node, or at a paused one behind a load balancer. Its URL still answered probes, so the client aborted the hedge after 2 s.

**First fix.** In both clients, a hedge whose URL answers probes gets 5 s, and no third upload runs meanwhile. A longer time would fail the write at 1 Mbit/s without any fault, because `fetch` does not show which upload advances.

Below about 1.8 Mbit/s, the write still failed. Keeping the newer upload would only move the failure to a flooded second node.

**Second fix.** A probe names its upload, and the node answers with the bytes that it has received. After the 5 s, the client keeps the upload that has more.

**Cost.** On a slow uplink, a write takes about 1.5 s longer. A node keeps a map entry for each large write in progress.

**Third fix.** A load balancer sends a probe to any node, so attempts at one URL cannot be compared. [The newer upload](client-transfers.md) is then kept.

**Tests.** `TestSlowHedgeOutlastsAFloodedNode`, `TestSlowUploadWithMoreProgressIsKept`, their twins in `sdk/js/test/slow-network.test.ts`, and `TestProbeReportsTheProgressOfAnUpload`.
`TestVerySlowHedgeIsKeptIfProbesReportNoProgress` covers the third fix.
