/** A key of 1 to 1,024 bytes. A string is encoded as UTF-8. */
export type Key = string | Uint8Array;

/** A value of at most 1 MiB. A string is encoded as UTF-8. */
export type Value = string | Uint8Array;

/** The parsed output of `shiftkv endpoints export`. */
export interface EndpointList {
  format: number;
  cluster_id: string;
  version: string;
  digest: string;
  urls: readonly string[];
  /** Repeats the URLs of each zone, if there are several. A client prefers the zones that are near to it. */
  zones?: readonly (readonly string[])[] | undefined;
  /** The IDs of the clusters whose clients move to this one. */
  predecessors?: readonly string[] | undefined;
}

/** A synchronous store, such as `localStorage`. */
export interface EndpointStorage {
  getItem(key: string): string | null | undefined;
  setItem(key: string, value: string): void;
}

export interface ClientConfig {
  /** The list of all nodes, which is refreshed in the background, or URLs that only `refreshEndpoints` changes. */
  endpoints: EndpointList | readonly string[];
  /** Keeps the refreshed list, or that of a successor, for the next start. */
  endpointStorage?: EndpointStorage | undefined;
  /** Leaves the list as it is, for nodes that are reached at other URLs than their public ones. */
  disableEndpointRefresh?: boolean | undefined;
  /**
   * The only cluster whose answers count, until a node names its successor. The default is the ID in `endpoints`, or
   * in `token`. With none, the client first asks up to 9 endpoints, and needs one ID from a majority of them.
   */
  clusterId?: string | undefined;
  /** The secret that authorizes writes. Reads never send it. */
  token?: string | undefined;
  /** Permits `token` with http endpoints that are not on loopback. */
  allowPlaintextTokens?: boolean | undefined;
  /** Replaces the global `fetch`. */
  fetch?: ((url: string, init: RequestInit) => Promise<Response>) | undefined;
}

export interface CallOptions {
  /** The time limit, including all attempts. The default is 5,000 for a read and 15,000 for a write. */
  timeoutMs?: number | undefined;
  /** Ends the call early. A write that was already sent then has the outcome `unknown`. */
  signal?: AbortSignal | undefined;
}

export interface KnownVersions {
  /** The version that the caller has of the key at the same index, if any. Its value is not sent while that is current. */
  knownVersions?: readonly (bigint | undefined)[] | undefined;
}

export interface WatchOptions extends KnownVersions {
  /** Closes the watch. */
  signal?: AbortSignal | undefined;
}

/**
 * With `current`, the delivered changes include every change that was acknowledged over 3 s ago, or a later one. With
 * `disconnected`, changes may be missing, and the watch reconnects by itself.
 */
export type WatchStatus = "current" | "disconnected";

/** The newest state of a key. */
export interface Change<WatchedKey extends Key = Key> {
  /** The key as the caller passed it. */
  key: WatchedKey;
  /** Undefined if the key is absent. */
  item: Item | undefined;
}

/** The difference from the previous update of a watch. */
export interface Update<WatchedKey extends Key = Key> {
  /** Has at most one entry for each key. */
  changes: Change<WatchedKey>[];
  /** Includes `changes`. */
  status: WatchStatus;
  /** Explains `disconnected`. */
  cause?: Error | undefined;
}

export interface WriteOptions extends CallOptions {
  /** Writes only if the key exists and has this version. */
  ifVersion?: bigint | undefined;
  /** Writes only if the key does not exist. */
  ifAbsent?: boolean | undefined;
  /** A UUIDv7, to repeat a write whose outcome is unknown, or to persist the ID before the write starts. */
  writeId?: string | undefined;
}

export interface DeleteOptions extends WriteOptions {
  /** Deletes the key although a create-only token can then create it again. */
  allowRecreation?: boolean | undefined;
}

export interface Item {
  value: Uint8Array;
  version: bigint;
}

export interface Metadata {
  version: bigint;
  /** The length of the value in bytes. */
  size: number;
}

/** A write that is durable and visible. */
export interface SavedWrite {
  outcome: "saved";
  version: bigint;
  writeId: string;
}

/** The final outcome of a write. After `failed`, no attempt with `writeId` can take effect. */
export type Resolution = SavedWrite | { outcome: "failed"; writeId: string };

/** Event counts since the client was created. */
export interface Counters {
  reads: number;
  writes: number;
  /** Calls of `fetch`, including hedges and retries. */
  attempts: number;
  /** Attempts that started while another attempt of the same call was in progress. */
  hedges: number;
  /** Attempts that started after every earlier attempt of the same call had failed. */
  retries: number;
}
