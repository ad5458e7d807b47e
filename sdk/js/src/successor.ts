import { parseJSONObject } from "./encoding.js";
import type { Refresher } from "./refresh.js";
import { createReadRequest, type Transport } from "./transport.js";

const LOOKUP_TIMEOUT_MS = 2000;
/** Follows a lookup that has found no successor. */
const LOOKUP_INTERVAL_MS = 1000;

/** Asks a node of another cluster, or of a retired one, whether the client's cluster has a successor. */
export class SuccessorLookup {
  private pending: Promise<void> | undefined;
  private retryAt = 0;

  constructor(
    private readonly transport: Transport,
    private readonly refresher: Refresher,
    private readonly hasFixedURLs: boolean,
  ) {}

  /** Concurrent callers share one lookup. It never rejects. */
  async askNode(node: string): Promise<void> {
    if (performance.now() >= this.retryAt) {
      await (this.pending ??= this.runLookup(node).finally(() => (this.pending = undefined)));
    }
  }

  private async runLookup(node: string): Promise<void> {
    const [previousId, controller] = [this.transport.cluster.id, new AbortController()];
    const timer = setTimeout(() => controller.abort(), LOOKUP_TIMEOUT_MS);
    const request = createReadRequest("/v1/endpoints?format=compact");
    const reply = await this.transport.fetchReply({ node, kind: "first" }, request, controller, () => {});
    clearTimeout(timer);
    try {
      const list = parseJSONObject(reply.body);
      if (reply.status === 200 && Array.isArray(list.predecessors) && list.predecessors.includes(previousId)) {
        // Fixed URLs, such as that of a load balancer, stay if they lead to the successor.
        this.refresher.adoptAndSaveList(list, this.hasFixedURLs && reply.clusterId === list.cluster_id);
      }
    } catch {
      // An invalid list changes nothing, and a storage that is full must not fail the call.
    }
    if (this.transport.cluster.id === previousId) {
      this.retryAt = performance.now() + LOOKUP_INTERVAL_MS;
    }
  }
}
