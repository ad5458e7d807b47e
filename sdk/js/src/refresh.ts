import { Call } from "./call.js";
import { parseJSONObject, prependParameter } from "./encoding.js";
import { awaitRead } from "./read.js";
import { createReadRequest, type Transport } from "./transport.js";
import type { CallOptions, EndpointStorage } from "./types.js";

/** Separates a background refresh from the call that caused it, which may be on a slow link. */
const REFRESH_DELAY_MS = 1000;
const REFRESH_INTERVAL_MS = 3_600_000;
const REFRESH_RETRY_INTERVAL_MS = 60_000;

/** Keeps the endpoints of `transport` current, and saves them in `storage`. */
export class Refresher {
  private refreshAt = 0;
  /** Selects the entry of `storage`, because the next start of the app has this ID too. */
  private firstClusterId: string | undefined;

  constructor(
    private readonly transport: Transport,
    private readonly storage: EndpointStorage | undefined,
  ) {
    this.loadSavedList();
  }

  adoptAndSaveList(list: unknown, keepsURLs = false): void {
    // Another tab may have saved a successor's list, which this one must not replace with the predecessor's.
    this.loadSavedList();
    const key = this.getStorageKey();
    if (this.transport.adoptEndpoints(list, keepsURLs)) {
      this.storage?.setItem(key, JSON.stringify(list));
    }
  }

  async refreshEndpoints(options: CallOptions): Promise<void> {
    const { digest } = this.transport.roster;
    const target = "/v1/endpoints?format=compact";
    const request = createReadRequest(digest ? prependParameter(target, `known_version=${digest}`) : target);
    const list = await awaitRead(new Call(this.transport, request, options), ({ status, body }) => {
      const document = parseJSONObject(body);
      return status === 304 && digest ? "not-modified" : status === 200 && document.urls ? document : undefined;
    });
    if (list !== "not-modified") {
      this.adoptAndSaveList(list);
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

  private loadSavedList(): void {
    try {
      const key = this.getStorageKey();
      const saved = this.storage?.getItem(key);
      if (saved) {
        this.transport.adoptEndpoints(JSON.parse(saved));
      }
    } catch {
      // The configured list still works, and the next refresh replaces the damaged one.
    }
  }

  private getStorageKey(): string {
    this.firstClusterId ??= this.transport.cluster.id;
    return `shiftkv-endpoints-${this.firstClusterId}`;
  }
}
