import { ShiftKVError } from "./errors.js";
import type { Reply } from "./reply.js";

const CLUSTER_ID_HEADER = "Shiftkv-Cluster-Id";
const REQUEST_ID_HEADER = "Shiftkv-Request-Id";

/** The ID announces a precondition in `headers`, so that a node refuses a write from which a proxy has removed it. */
export function createRequestId(headers: Record<string, string>): string {
  const words = Array.from(crypto.getRandomValues(new Uint32Array(2)), (word) => word.toString(36));
  return (headers["If-Match"] || headers["If-None-Match"] ? "conditional-" : "") + words.join("-");
}

export function parseClusterId(text: unknown): string {
  if (typeof text !== "string" || !/^[\da-f]{32}$/i.test(text)) {
    throw new TypeError("the cluster ID must have 32 hexadecimal digits");
  }
  return text.toLowerCase();
}

/** The ID of the only cluster whose responses count. Once set, it changes only to a successor. */
export class ClusterBinding {
  id: string | undefined;
  /** The Unix time at which the client left each earlier cluster. */
  readonly leaveTimes = new Map<string | undefined, number>();
  /** The attempts of writes that each cluster may have received. */
  private readonly writeCounts = new Map<string | undefined, number>();

  constructor(clusterId: string | undefined, token: string | undefined) {
    this.id = clusterId === undefined ? token?.match(/^skv_([\da-f]{32})_/)?.[1] : parseClusterId(clusterId);
  }

  moveTo(id: string): void {
    this.leaveTimes.set(this.id, Date.now());
    this.id = id;
  }

  countWrites(id: string | undefined, delta: number): void {
    this.writeCounts.set(id, (this.writeCounts.get(id) ?? 0) + delta);
  }

  /** Reports whether the client has sent writes to a cluster that it did not leave before the time of `writeId`. */
  mayPredecessorHaveWrite(writeId: string): boolean {
    return this.listClustersLeftSince(writeId).some((id) => this.writeCounts.get(id));
  }

  /** Returns the clusters that the client did not leave before the time of `writeId`. */
  listClustersLeftSince(writeId: string): (string | undefined)[] {
    const time = parseInt(writeId.replace("-", "").slice(0, 12), 16);
    return [...this.leaveTimes].filter(([, leftAt]) => time <= leftAt).map(([id]) => id);
  }

  getHeaders(requestId: string): Record<string, string> {
    return { [REQUEST_ID_HEADER]: requestId, ...(this.id && { [CLUSTER_ID_HEADER]: this.id }) };
  }

  /** Reduces a reply from another cluster to a failure that says nothing about a key. */
  checkReply(reply: Reply): Reply {
    return reply.status === 0 || reply.clusterId === this.id || reply.error?.code === "wrong-cluster"
      ? reply
      : discardReply(reply, `is from cluster ${JSON.stringify(reply.clusterId)}, expected ${this.id}`);
  }
}

/** Reduces a reply to another request to a failure, and adds `clusterId` to any other. */
export function checkRequestId(reply: Reply, headers: Headers, requestId: string): Reply {
  return headers.get(REQUEST_ID_HEADER) === requestId
    ? { ...reply, clusterId: headers.get(CLUSTER_ID_HEADER) ?? undefined }
    : discardReply(reply, `lacks the request's ${REQUEST_ID_HEADER}, so no node has answered this request`);
}

function discardReply({ status, retryAfterMs, isClusterOverloaded }: Reply, reason: string): Reply {
  const error = new ShiftKVError("unexpected-response", `the response with HTTP status ${status} ${reason}`);
  return { status: 0, body: new Uint8Array(), retryAfterMs, isClusterOverloaded, isProblem: false, error };
}
