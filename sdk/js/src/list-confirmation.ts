// This mirrors client/list_confirmation.go of the Go client.

import { waitUnlessAborted } from "./discovery.js";
import { parseJSONObject } from "./encoding.js";
import { createReadRequest, type Transport } from "./transport.js";

export const CONFIRMATION_COUNT = 2;
const MAX_SAMPLE_SIZE = 9;
const HEDGE_DELAY_MS = 300;
const FETCH_TIMEOUT_MS = 2000;

export const LIST_TARGET = "/v1/endpoints?format=compact";

/** An endpoint list that is not checked yet. */
export type ListDocument = Record<string, unknown>;

export function isSuccessor({ predecessors }: ListDocument, clusterId: string | undefined): boolean {
  return Array.isArray(predecessors) && predecessors.includes(clusterId);
}

/** Asks `node` once, whatever its cluster. After a failure, the list has no fields. */
export async function fetchListFrom(transport: Transport, node: string, controller = new AbortController()) {
  const timer = setTimeout(() => controller.abort(), FETCH_TIMEOUT_MS);
  const request = createReadRequest(LIST_TARGET);
  const reply = await transport.fetchReply({ node, kind: "first" }, request, controller, () => {});
  clearTimeout(timer);
  return { list: reply.status === 200 ? parseJSONObject(reply.body) : {}, nodeClusterId: reply.clusterId };
}

/**
 * Returns the first list that two of the client's URLs report, because one address may have a new owner. Without such
 * a list it returns `claimed`: after a disaster, only one URL may lead to the successor.
 */
export async function confirmList(transport: Transport, claimed: ListDocument): Promise<ListDocument> {
  const [candidates, clusterId] = [[...transport.roster.urls], transport.cluster.id];
  if (candidates.length <= CONFIRMATION_COUNT) {
    return claimed;
  }
  const [controller, counts] = [new AbortController(), new Map<string, number>()];
  const hedgeDelay = waitUnlessAborted(HEDGE_DELAY_MS, controller.signal);
  let confirmed: ListDocument | undefined;
  const askNode = async (_: unknown, index: number) => {
    const node = candidates.splice(Math.floor(Math.random() * candidates.length), 1)[0]!;
    if (index >= CONFIRMATION_COUNT) {
      await hedgeDelay;
    }
    if (controller.signal.aborted || transport.isClosed) {
      return;
    }
    const { list, nodeClusterId } = await fetchListFrom(transport, node, controller);
    if (isSuccessor(list, clusterId) || (list.cluster_id === clusterId && nodeClusterId === clusterId)) {
      const content = JSON.stringify(list);
      if (counts.set(content, (counts.get(content) ?? 0) + 1).get(content) === CONFIRMATION_COUNT) {
        confirmed ??= list;
        controller.abort();
      }
    }
  };
  await Promise.all(Array.from({ length: Math.min(candidates.length, MAX_SAMPLE_SIZE) }, askNode));
  return confirmed ?? claimed;
}
