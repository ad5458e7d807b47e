import { checkRequestId, ClusterBinding, createRequestId } from "./binding.js";
import { discoverClusterId } from "./discovery.js";
import { prependParameter } from "./encoding.js";
import { addFixedURLs, parseRoster, type Roster } from "./endpoint-list.js";
import type { PlannedAttempt } from "./hedging/planned-attempt.js";
import { Selector } from "./hedging/selector.js";
import { READ_SCHEDULE, TrafficClass, WRITE_SCHEDULE } from "./hedging/traffic-class.js";
import type { PendingAttempts } from "./pending-attempts.js";
import {
  decodeNetworkError,
  decodeResponse,
  decodeStreamResponse,
  EVENT_STREAM_TYPE,
  type ProgressListener,
  type Reply,
} from "./reply.js";
import type { ClientConfig } from "./types.js";

/** What every attempt of a call sends. Only the kind `write` carries the token. */
export interface Request {
  kind: "read" | "write";
  method: "GET" | "HEAD" | "PUT" | "DELETE" | "POST";
  target: string;
  headers: Record<string, string>;
  body?: Uint8Array | undefined;
}

export function createReadRequest(target: string, method: "GET" | "HEAD" = "GET"): Request {
  return { kind: "read", method, target, headers: {} };
}

/** The endpoints of a client, and the `fetch` calls to them. */
export class Transport {
  roster: Roster;
  /** Has the configured URLs, unless the client refreshes them in the background. */
  readonly fixedRoster: Roster | undefined;
  readonly selector: Selector;
  readonly trafficClasses = {
    read: new TrafficClass(READ_SCHEDULE, performance.now(), Math.random),
    write: new TrafficClass(WRITE_SCHEDULE, performance.now(), Math.random),
  };
  onCall: (() => void) | undefined;
  /** Runs before a reply from another cluster, or from a retired one, is checked. It may change `cluster`. */
  onWrongCluster: ((node: string) => Promise<void>) | undefined;
  /** Runs once the client's URLs have named its cluster, before any answer counts. It may change `cluster`. */
  onFirstCluster: (() => void) | undefined;
  /** Runs after a change of `clusterIdsByUrl`. */
  onURLChange: (() => void) | undefined;
  /** Has the cluster that was last seen at each URL. */
  readonly clusterIdsByUrl = new Map<string, string>();
  isClosed = false;
  readonly counters = { reads: 0, writes: 0, attempts: 0, hedges: 0, retries: 0 };
  /** Called by `close`. Every call and every attempt in progress has one entry. */
  readonly closeListeners = new Set<() => void>();
  /** Has an entry for each URL with attempts in progress. */
  readonly attemptsByUrl = new Map<string, PendingAttempts>();
  readonly cluster: ClusterBinding;
  private discovery: Promise<string> | undefined;
  // A private field keeps the token out of console.log and JSON.stringify.
  readonly #config: ClientConfig;

  constructor(config: ClientConfig) {
    if (config.token && !/^[!-~]+$/.test(config.token)) {
      throw new TypeError("token must contain only visible ASCII characters");
    }
    this.#config = { ...config };
    this.roster = this.parseEndpoints(config.endpoints);
    this.fixedRoster = Array.isArray(config.endpoints) || config.disableEndpointRefresh ? this.roster : undefined;
    this.cluster = new ClusterBinding(config.clusterId ?? this.roster.clusterId, config.token);
    this.bindToCluster(this.roster);
    this.selector = new Selector(this.roster.urls, this.roster.urlsByZone, Math.random);
  }

  get hasToken(): boolean {
    return Boolean(this.#config.token);
  }

  /**
   * Returns false if the client has a newer list. After an error, the endpoints are unchanged. With `keepsFixedURLs`,
   * the client does not lose those, which may be the only ones that it can reach.
   */
  adoptEndpoints(list: unknown, keepsFixedURLs: boolean): boolean {
    const listed = this.parseEndpoints(list);
    const roster = keepsFixedURLs && this.fixedRoster ? addFixedURLs(listed, this.fixedRoster) : listed;
    const { clusterId } = roster;
    if (clusterId && (this.cluster.leaveTimes.has(clusterId) || this.roster.predecessors?.includes(clusterId))) {
      return false;
    }
    if (this.bindToCluster(roster) || roster.version >= this.roster.version) {
      this.roster = roster;
      this.selector.setNodes(roster.urls, roster.urlsByZone);
    }
    return this.roster === roster;
  }

  recordCall({ kind }: Request): void {
    this.counters[`${kind}s`]++;
    this.onCall?.();
  }

  close(): void {
    this.isClosed = true;
    this.closeListeners.forEach((listener) => listener());
  }

  /** Sends `request` at most once. It never rejects. */
  async sendRequest(
    plan: Pick<PlannedAttempt, "node" | "kind" | "requestId">,
    request: Request,
    controller: AbortController,
    onProgress: ProgressListener,
  ): Promise<Reply> {
    if (!this.cluster.id && this.roster.urls.length > 1) {
      try {
        this.discovery ??= this.discoverCluster().finally(() => (this.discovery = undefined));
        this.bindFirstCluster(await this.discovery);
      } catch (cause) {
        return decodeNetworkError(cause);
      }
    }
    const [requestedId, writeCount] = [this.cluster.id, Number(["PUT", "DELETE"].includes(request.method))];
    this.cluster.countWrites(requestedId, writeCount);
    const reply = await this.fetchReply(plan, request, controller, onProgress);
    const isMisdirected = reply.error?.code === "wrong-cluster";
    if (isMisdirected) {
      this.cluster.countWrites(requestedId, -writeCount);
    }
    this.bindFirstCluster(reply.clusterId);
    const isCurrent = (requestedId ?? reply.clusterId) === this.cluster.id;
    if (reply.clusterId && isCurrent && (isMisdirected || reply.clusterId !== this.cluster.id)) {
      await this.onWrongCluster?.(plan.node);
    }
    return this.cluster.checkReply(reply);
  }

  private bindFirstCluster(clusterId: string | undefined): void {
    if (!this.cluster.id && clusterId) {
      this.cluster.id = clusterId;
      this.onFirstCluster?.();
    }
  }

  private discoverCluster(): Promise<string> {
    const probe = createReadRequest("/livez", "HEAD");
    return discoverClusterId(this.roster.urls, async (node, controller) => {
      const reply = await this.fetchReply({ node, kind: "first" }, probe, controller, () => {});
      return reply.clusterId;
    });
  }

  /** Like `sendRequest`, but accepts any cluster. */
  async fetchReply(
    { node, kind, requestId: plannedId }: Pick<PlannedAttempt, "node" | "kind" | "requestId">,
    request: Request,
    controller: AbortController,
    onProgress: ProgressListener,
  ): Promise<Reply> {
    const { fetch = globalThis.fetch, token } = this.#config;
    const requestId = plannedId ?? createRequestId(request.headers);
    const abortRequest = () => controller.abort();
    this.closeListeners.add(abortRequest);
    try {
      // A header would cost a read a CORS preflight, and a new URL would cost each attempt of a write another.
      const parameters = `request_id=${requestId}${kind === "first" ? "" : `&attempt=${kind}`}`;
      const target = request.kind === "read" ? prependParameter(request.target, parameters) : request.target;
      const response = await fetch(node + target, {
        method: request.method,
        headers:
          request.kind === "write"
            ? { ...request.headers, ...this.cluster.getHeaders(requestId), Authorization: `Bearer ${token}` }
            : request.headers,
        body: (request.body as BodyInit | undefined) ?? null,
        // The HTTP cache serializes concurrent reads of one URL. A write's response is never cached, and no-store
        // would make Chromium bypass its cache of preflights.
        cache: request.kind === "read" ? "no-store" : "default",
        credentials: "omit",
        // Neither mode follows a redirect. `fetch` repeats a request after 421, and with "error" Node.js then fails
        // for lack of the body.
        redirect: request.body ? "manual" : "error",
        referrerPolicy: "no-referrer",
        signal: controller.signal,
      });
      const streamReply = request.headers.Accept === EVENT_STREAM_TYPE ? decodeStreamResponse(response) : undefined;
      const reply = streamReply ?? (await decodeResponse(response, request.method, controller.signal, onProgress));
      const checked = checkRequestId(reply, response.headers, requestId);
      if (checked.clusterId && checked.clusterId !== this.clusterIdsByUrl.get(node)) {
        this.clusterIdsByUrl.set(node, checked.clusterId);
        this.onURLChange?.();
      }
      return checked;
    } catch (cause) {
      return decodeNetworkError(cause);
    } finally {
      this.closeListeners.delete(abortRequest);
    }
  }

  private parseEndpoints(source: unknown): Roster {
    return parseRoster(source, this.hasToken && !this.#config.allowPlaintextTokens);
  }

  /** Returns true if the client has moved to a successor, and throws for the list of an unrelated cluster. */
  private bindToCluster({ clusterId, predecessors }: Roster): boolean {
    if (!clusterId || clusterId === this.cluster.id) {
      return false;
    }
    if (!this.cluster.id || !predecessors?.includes(this.cluster.id)) {
      throw new TypeError(`the endpoint list is for cluster ${clusterId}, expected ${this.cluster.id}`);
    }
    this.cluster.moveTo(clusterId);
    return true;
  }
}
