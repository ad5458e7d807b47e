import { Attempt } from "./attempt.js";
import { PROBE_TIMEOUT_MS } from "./hedging/uploads.js";
import type { Reply } from "./reply.js";
import { createReadRequest, type Transport } from "./transport.js";

/** Starts a liveness request with `query`, which is empty or starts with "?". */
export function startProbe(transport: Transport, node: string, query = ""): { probe: Attempt; reply: Promise<Reply> } {
  const plan = { node, kind: "first", startedAt: performance.now() } as const;
  const probe = new Attempt(plan, createReadRequest(`/livez${query}`, "HEAD"));
  const completion = probe.sendRequest(transport, () => {});
  probe.scheduleAbort(PROBE_TIMEOUT_MS);
  return { probe, reply: completion.then(({ reply }) => reply) };
}

/** Times the second of two probes of `node`, which needs no handshake. */
export async function measureRoundTrip(transport: Transport, node: string): Promise<void> {
  let sentAt = 0;
  for (let count = 0; count < 2; count++) {
    sentAt = performance.now();
    if (transport.isClosed || (await startProbe(transport, node).reply).status !== 200) {
      return transport.selector.recordLoss(node, sentAt);
    }
  }
  transport.selector.zones.recordRoundTrip(node, performance.now() - sentAt, performance.now());
}
