import { readKeys } from "./batch.js";
import { Call, DEFAULT_TIMEOUT_MS } from "./call.js";
import { encodeKey, formatKeyTarget, formatVersion } from "./encoding.js";
import { awaitRead } from "./read.js";
import { Refresher } from "./refresh.js";
import type { Reply } from "./reply.js";
import { SuccessorLookup } from "./successor.js";
import { createReadRequest, Transport } from "./transport.js";
import type {
  CallOptions,
  ClientConfig,
  Counters,
  DeleteOptions,
  Item,
  Key,
  KnownVersions,
  Metadata,
  Resolution,
  SavedWrite,
  Value,
  WatchOptions,
  WriteOptions,
} from "./types.js";
import { Watch } from "./watch/watch.js";
import { Writer } from "./write.js";

/** Keeps to a few random nodes, and hedges around unresponsive ones. Share one client: it learns which nodes answer. */
export class Client {
  private readonly transport: Transport;
  private readonly writer: Writer;
  private readonly refresher: Refresher;

  /** Opens no connection. Throws a `TypeError` if `config` is invalid. */
  constructor(config: ClientConfig) {
    this.transport = new Transport(config);
    this.writer = new Writer(this.transport);
    this.refresher = new Refresher(this.transport, config.endpointStorage);
    const lookup = new SuccessorLookup(this.transport, this.refresher);
    this.transport.onWrongCluster = (node) => lookup.askNode(node);
    if (!this.transport.fixedRoster) {
      this.transport.onCall = () => this.refresher.scheduleRefresh();
    }
  }

  /** Returns the current value of `key`, or undefined if the cluster has proved it absent. */
  async get(key: Key, options: CallOptions = {}): Promise<Item | undefined> {
    return awaitRead(this.startRead("GET", formatKeyTarget(encodeKey(key)), options), decodeItem);
  }

  /**
   * Returns what `get` would for each of `keys`, in order, with one request for up to 32 keys. The results are no
   * snapshot. It rejects if any key gets no answer. `timeoutMs` applies to each request.
   */
  getMany(keys: readonly Key[], options?: CallOptions & { knownVersions?: undefined }): Promise<(Item | undefined)[]>;
  /** With `knownVersions`, it returns what `getIfChanged` would for the keys that have one. */
  getMany(keys: readonly Key[], options: CallOptions & KnownVersions): Promise<(Item | "not-modified" | undefined)[]>;
  getMany(keys: readonly Key[], options: CallOptions & KnownVersions = {}) {
    return readKeys(this.transport, keys, options);
  }

  /**
   * Follows `keys` until the watch is closed, with one request for up to 32 of them. The updates up to the first
   * `current` one have the state of every key whose known version is not current.
   * Throws a `ShiftKVError` for an invalid key or version.
   */
  watch(keys: readonly string[], options?: WatchOptions): Watch<string>;
  watch(keys: readonly Key[], options?: WatchOptions): Watch;
  watch(keys: readonly Key[], options: WatchOptions = {}): Watch {
    return new Watch(this.transport, keys, options);
  }

  /** Like `get`, but transfers no value if `knownVersion` is current. In a browser, a change takes a second request. */
  async getIfChanged(
    key: Key,
    knownVersion: bigint,
    options: CallOptions = {},
  ): Promise<Item | "not-modified" | undefined> {
    const expectedVersion = BigInt(formatVersion(knownVersion));
    // CORS applies only to pages and workers, which have an origin. Node.js closes its connection after each HEAD.
    if (!("origin" in globalThis)) {
      const headers = { "If-None-Match": `"${expectedVersion}"` };
      const request = { ...createReadRequest(formatKeyTarget(encodeKey(key))), headers };
      return awaitRead(new Call(this.transport, request, options), (reply) =>
        // The status is 200 if a proxy has removed the header.
        [200, 304].includes(reply.status) && reply.version === expectedVersion
          ? ("not-modified" as const)
          : decodeItem(reply),
      );
    }
    // If-None-Match would cost a CORS preflight, Varnish refuses a 304 without that header, and a batch escapes the value.
    const { timeoutMs = DEFAULT_TIMEOUT_MS.read } = options;
    const deadline = performance.now() + timeoutMs;
    const metadata = await this.head(key, options);
    if (!metadata || metadata.version === expectedVersion) {
      return metadata && "not-modified";
    }
    return this.get(key, { ...options, timeoutMs: Math.max(deadline - performance.now(), 1) });
  }

  /** Like `get`, but does not transfer the value. */
  async head(key: Key, options: CallOptions = {}): Promise<Metadata | undefined> {
    const call = this.startRead("HEAD", formatKeyTarget(encodeKey(key)), options);
    return awaitRead(call, ({ status, version, valueSize: size }) =>
      status === 200 && version !== undefined && size !== undefined ? { version, size } : undefined,
    );
  }

  /** Stores `value` under `key`. Unless the write is saved, it rejects with a `WriteError` that has the outcome. */
  put(key: Key, value: Value, options: WriteOptions = {}): Promise<SavedWrite> {
    return this.writer.writeKey(key, { method: "PUT", value }, options);
  }

  /** Removes `key`, and succeeds also if it is absent. Its results are those of `put`. */
  delete(key: Key, options: DeleteOptions = {}): Promise<SavedWrite> {
    return this.writer.writeKey(key, { method: "DELETE", allowsRecreation: options.allowRecreation === true }, options);
  }

  /**
   * Returns the final outcome of an earlier write of `key`, which it cancels if it has not taken effect. It rejects
   * with a `WriteError` if the outcome remains unknown.
   */
  resolve(key: Key, writeId: string, options: CallOptions = {}): Promise<Resolution> {
    return this.writer.resolveWrite(key, writeId, options);
  }

  /** Adopts the list that a node reports, unless the client has a newer one, and saves it in `endpointStorage`. */
  refreshEndpoints(options: CallOptions = {}): Promise<void> {
    return this.refresher.refreshEndpoints(options);
  }

  getEndpoints(): string[] {
    return [...this.transport.roster.urls];
  }

  /** Returns the ID of the cluster whose answers count, which changes with a move to a successor. */
  getClusterId(): string | undefined {
    return this.transport.cluster.id;
  }

  getCounters(): Counters {
    return { ...this.transport.counters };
  }

  /** Aborts all calls, attempts and watches. Later calls fail with the code `closed`. */
  close(): void {
    this.transport.close();
  }

  private startRead(method: "GET" | "HEAD", target: string, options: CallOptions): Call {
    return new Call(this.transport, createReadRequest(target, method), options);
  }
}

function decodeItem({ status, body, version, valueSize }: Reply): Item | undefined {
  return status === 200 && version !== undefined && body.length === valueSize ? { value: body, version } : undefined;
}
