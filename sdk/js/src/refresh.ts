import { Call } from "./call.js";
import { parseJSONObject, prependParameter } from "./encoding.js";
import { parseRoster } from "./endpoint-list.js";
import { confirmList, LIST_TARGET } from "./list-confirmation.js";
import { awaitRead } from "./read.js";
import { createReadRequest, type Transport } from "./transport.js";
import type { CallOptions, EndpointStorage } from "./types.js";

/** Separates a background refresh from the call that caused it, which may be on a slow link. */
const REFRESH_DELAY_MS = 1000;
const REFRESH_INTERVAL_MS = 3_600_000;
const REFRESH_RETRY_INTERVAL_MS = 60_000;
const STORAGE_KEY_PREFIX = "shiftkv-endpoints-";

/** Keeps the endpoints of `transport` current, and saves them in `storage`. */
export class Refresher {
  private refreshAt = 0;
  /** Selects the entry of `storage`, because the next start of the app has this ID too. */
  private firstClusterId: string | undefined;
  /** Selects another entry for a client that starts without a cluster ID, because its URLs may no longer name one. */
  private readonly urlEntryName: string | undefined;

  constructor(
    private readonly transport: Transport,
    private readonly storage: EndpointStorage | undefined,
  ) {
    this.urlEntryName = transport.cluster.id ? undefined : [...transport.roster.urls].sort().join(" ");
    transport.onFirstCluster = () => this.saveFirstCluster();
    this.loadSavedList();
  }

  adoptAndSaveList(list: unknown, keepsFixedURLs: boolean): void {
    // Another tab may have saved a successor's list, which this one must not replace with the predecessor's.
    this.loadSavedList();
    if (this.transport.adoptEndpoints(list, keepsFixedURLs)) {
      // The app's next release may name any cluster that this one has left.
      const names = new Set([this.urlEntryName, this.firstClusterId, ...this.transport.cluster.leaveTimes.keys()]);
      names.forEach((name) => name && this.storage?.setItem(STORAGE_KEY_PREFIX + name, JSON.stringify(list)));
    }
  }

  async refreshEndpoints(options: CallOptions): Promise<void> {
    const { digest } = this.transport.roster;
    const request = createReadRequest(digest ? prependParameter(LIST_TARGET, `known_version=${digest}`) : LIST_TARGET);
    const list = await awaitRead(new Call(this.transport, request, options), ({ status, body }) => {
      const document = parseJSONObject(body);
      return status === 304 && digest ? "not-modified" : status === 200 && document.urls ? document : undefined;
    });
    const confirmed = typeof list === "object" && (await confirmList(this.transport, list));
    if (confirmed && !this.transport.isClosed) {
      this.adoptAndSaveList(confirmed, false);
    }
  }

  /** Only calls cause a refresh, so an idle client does nothing. */
  scheduleRefresh(): void {
    // The monotonic clock of a phone stops while it sleeps.
    const now = Date.now();
    if (now < this.refreshAt) {
      return;
    }
    this.refreshAt = now + REFRESH_RETRY_INTERVAL_MS;
    const runRefresh = () =>
      this.refreshEndpoints({}).then(
        () => (this.refreshAt = now + REFRESH_INTERVAL_MS),
        () => {},
      );
    // The timer must not keep a Node.js process running. In a browser it is a number.
    Object(setTimeout(runRefresh, REFRESH_DELAY_MS)).unref?.();
  }

  /** The URLs may lead to another cluster at the next start. */
  private saveFirstCluster(): void {
    this.loadSavedList();
    const { cluster, roster } = this.transport;
    try {
      if (!roster.clusterId) {
        const list = { format: 1, cluster_id: cluster.id, urls: roster.urls };
        this.storage?.setItem(STORAGE_KEY_PREFIX + this.urlEntryName, JSON.stringify(list));
      }
    } catch {
      // A storage that is full must not fail the call.
    }
  }

  private loadSavedList(): void {
    const { cluster } = this.transport;
    this.firstClusterId ??= cluster.id;
    for (const name of [this.urlEntryName, this.firstClusterId]) {
      try {
        const saved = name && this.storage?.getItem(STORAGE_KEY_PREFIX + name);
        if (saved) {
          const list = JSON.parse(saved);
          cluster.id ??= parseRoster(list, false).clusterId;
          this.transport.adoptEndpoints(list, true);
        }
      } catch {
        // The configured list still works, and the next refresh replaces the damaged one.
      }
    }
  }
}
