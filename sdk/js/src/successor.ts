import { CONFIRMATION_COUNT, confirmList, fetchListFrom, isSuccessor, type ListDocument } from "./list-confirmation.js";
import type { Refresher } from "./refresh.js";
import type { Transport } from "./transport.js";

/** Follows a lookup that has found no successor. */
const LOOKUP_INTERVAL_MS = 1000;

/** Asks a node of another cluster, or of a retired one, whether the client's cluster has a successor. */
export class SuccessorLookup {
  private pending: Promise<void> | undefined;
  private retryAt = 0;

  constructor(
    private readonly transport: Transport,
    private readonly refresher: Refresher,
  ) {
    transport.onURLChange = () => this.removeListedURLs();
  }

  /** Concurrent callers share one lookup. It never rejects. */
  async askNode(node: string): Promise<void> {
    if (performance.now() >= this.retryAt) {
      await (this.pending ??= this.runLookup(node).finally(() => (this.pending = undefined)));
    }
  }

  private async runLookup(node: string): Promise<void> {
    const previousId = this.transport.cluster.id;
    const { list: claimed } = await fetchListFrom(this.transport, node);
    const list = isSuccessor(claimed, previousId) ? await confirmList(this.transport, claimed) : claimed;
    if (isSuccessor(list, previousId) && !this.transport.isClosed) {
      this.adoptList(this.replaceURLs(list) ?? list);
    }
    if (this.transport.cluster.id === previousId) {
      this.retryAt = performance.now() + LOOKUP_INTERVAL_MS;
    }
  }

  /** After a move, the client uses the successor's own URLs only until its fixed ones lead there. */
  private removeListedURLs(): void {
    const { fixedURLs, clusterId, predecessors, version } = this.transport.roster;
    const list = fixedURLs && this.replaceURLs({ cluster_id: clusterId, predecessors, version: String(version) });
    if (list) {
      this.adoptList(list);
    }
  }

  /** Returns a list with the fixed URLs if they lead to its cluster. As in `confirmList`, one of many decides nothing. */
  private replaceURLs({ cluster_id, predecessors, version }: ListDocument): ListDocument | undefined {
    const urls = this.transport.fixedRoster?.urls ?? [];
    const count = urls.filter((url) => this.transport.clusterIdsByUrl.get(url) === cluster_id).length;
    const requiredCount = urls.length > CONFIRMATION_COUNT ? CONFIRMATION_COUNT : 1;
    return count >= requiredCount ? { format: 1, cluster_id, predecessors, version, urls } : undefined;
  }

  private adoptList(list: ListDocument): void {
    try {
      this.refresher.adoptAndSaveList(list, true);
    } catch {
      // An invalid list changes nothing, and a storage that is full must not fail the call.
    }
  }
}
