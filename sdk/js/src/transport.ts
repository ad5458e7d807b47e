import { ClusterBinding, createRequestId } from "./binding.js";
import { prependParameter } from "./encoding.js";
import { Endpoint, parseBaseURL } from "./endpoint.js";
import { decodeNetworkError, decodeResponse, type Reply } from "./reply.js";
import type { ClientConfig } from "./types.js";

/** What every attempt of a call sends. Only the kind `write` carries the token. */
export interface Request {
  kind: "read" | "write";
  method: "GET" | "HEAD" | "PUT" | "DELETE" | "POST";
  target: string;
  headers: Record<string, string>;
  body?: Uint8Array | undefined;
}

/** The endpoints of a client, and the `fetch` calls to them. */
export class Transport {
  endpoints: readonly Endpoint[] = [];
  isClosed = false;
  readonly counters = { attempts: 0, hedges: 0, retries: 0 };
  /** Called by `close`. Every call and every attempt in progress has one entry. */
  readonly closeListeners = new Set<() => void>();
  readonly cluster: ClusterBinding;
  // A private field keeps the token out of console.log and JSON.stringify.
  readonly #config: ClientConfig;

  constructor(config: ClientConfig) {
    if (config.token && !/^[!-~]+$/.test(config.token)) {
      throw new TypeError("token must contain only visible ASCII characters");
    }
    this.#config = { ...config };
    this.cluster = new ClusterBinding(config.clusterId, config.token);
    this.setEndpoints(config.endpoints);
  }

  get hasToken(): boolean {
    return Boolean(this.#config.token);
  }

  get sendsOnce(): boolean {
    return this.#config.fetchSendsOnce ?? false;
  }

  /** Keeps the health of the endpoints that remain. After an error, the endpoints are unchanged. */
  setEndpoints(texts: readonly string[]): void {
    if (!Array.isArray(texts) || texts.length === 0) {
      throw new TypeError("endpoints must be an array of at least one URL");
    }
    const urls = new Set(texts.map((text) => parseBaseURL(text, this.hasToken && !this.#config.allowPlaintextTokens)));
    const previous = new Map(this.endpoints.map((endpoint) => [endpoint.url, endpoint]));
    this.endpoints = Array.from(urls, (url) => previous.get(url) ?? new Endpoint(url));
  }

  close(): void {
    this.isClosed = true;
    this.closeListeners.forEach((listener) => listener());
  }

  /** Calls `fetch` once. It never rejects. */
  async sendRequest(endpoint: Endpoint, request: Request, controller: AbortController): Promise<Reply> {
    const { fetch = globalThis.fetch, token } = this.#config;
    const abortRequest = () => controller.abort();
    this.closeListeners.add(abortRequest);
    endpoint.pendingCount++;
    try {
      const requestId = createRequestId();
      // A header would cost a read a CORS preflight, and a new URL would cost a write its cached one.
      const target =
        request.kind === "read" ? prependParameter(request.target, `request_id=${requestId}`) : request.target;
      const response = await fetch(endpoint.url + target, {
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
        redirect: "error",
        referrerPolicy: "no-referrer",
        signal: controller.signal,
      });
      return this.cluster.checkReply(await decodeResponse(response), response.headers, requestId);
    } catch (cause) {
      return decodeNetworkError(cause);
    } finally {
      endpoint.pendingCount--;
      this.closeListeners.delete(abortRequest);
    }
  }
}
