import type { CompletedAttempt } from "./attempt.js";
import { Call } from "./call.js";
import {
  encodeKey,
  encodeValue,
  formatKeyTarget,
  formatVersion,
  parseJSONObject,
  parseVersion,
  prependParameter,
} from "./encoding.js";
import { ShiftKVError, WriteError } from "./errors.js";
import { getReplyError, isRejection } from "./reply.js";
import type { Request, Transport } from "./transport.js";
import type { CallOptions, Key, Resolution, SavedWrite, Value, WriteOptions } from "./types.js";
import { checkWriteId, createWriteId } from "./write-id.js";

// The last fifth of a write's timeout, but at most 2 s, is spent on resolving it.
const RESOLVE_TIMEOUT_SHARE = 0.2;
const MAX_RESOLVE_DURATION_MS = 2000;
const WRITE_ID_HEADER = "Idempotency-Key";

/** A `failed` result has no `error` if it is the answer to a resolve request, unless its precondition was false. */
type Result =
  | { outcome: "saved"; version: bigint }
  | { outcome: "failed"; error: ShiftKVError | undefined; mayPredecessorSave?: boolean }
  | { outcome: "unknown"; error: ShiftKVError };

export type Mutation = { method: "PUT"; value: Value } | { method: "DELETE"; allowsRecreation: boolean };

function createMovedResult(): Result {
  const message = "the client has moved to a successor cluster, and the write may be saved only in the predecessor";
  return { outcome: "unknown", error: new ShiftKVError("cluster-changed", message) };
}

/** Sends writes, and determines their outcomes. */
export class Writer {
  constructor(private readonly transport: Transport) {}

  async writeKey(key: Key, mutation: Mutation, options: WriteOptions): Promise<SavedWrite> {
    const isIdReused = options.writeId !== undefined;
    const writeId = options.writeId ?? createWriteId();
    const [request, resolveRequest] = this.buildRequests(isIdReused ? "unknown" : "failed", writeId, () => {
      const keyBytes = encodeKey(key);
      return [buildWriteRequest(keyBytes, mutation, writeId, options), buildResolveRequest(keyBytes, writeId)] as const;
    });
    const call = new Call(this.transport, request, options);
    try {
      const resultOrCause = await awaitWrite(call, request, getResolveTime(call));
      let result =
        resultOrCause instanceof ShiftKVError
          ? await settleWrite(call, resolveRequest, resultOrCause, isIdReused)
          : resultOrCause;
      if (result.outcome === "saved" && isIdReused && resultOrCause instanceof ShiftKVError) {
        result = await confirmWrite(call, request);
      }
      result = this.checkFailure(result, writeId);
      // An earlier process may have sent a caller's ID to a predecessor, and a 421 describes only a proxy's last transmission.
      if (result.outcome === "failed" && result.mayPredecessorSave) {
        const hasMoved = this.transport.cluster.listClustersLeftSince(writeId).length > 0;
        result = isIdReused || hasMoved ? createMovedResult() : result;
      }
      if (result.outcome === "saved") {
        return { ...result, writeId };
      }
      const cause = result.error ?? new ShiftKVError("write-cancelled", "the write ID was resolved as failed");
      throw new WriteError(result.outcome, writeId, cause);
    } finally {
      call.stop();
    }
  }

  async resolveWrite(key: Key, writeId: string, options: CallOptions): Promise<Resolution> {
    const request = this.buildRequests("unknown", writeId, () => buildResolveRequest(encodeKey(key), writeId));
    const call = new Call(this.transport, request, options);
    const result = this.checkFailure(await awaitResolution(call, request).finally(() => call.stop()), writeId);
    if (result.outcome === "unknown") {
      throw new WriteError("unknown", writeId, result.error);
    }
    return result.outcome === "saved" ? { ...result, writeId } : { outcome: "failed", writeId };
  }

  /** Makes a failed write unknown if a predecessor may have saved it. The successor's answer says nothing about that. */
  private checkFailure(result: Result, writeId: string): Result {
    const isUnsaved =
      result.outcome === "failed" || (result.outcome === "unknown" && result.error.code === "write-id-expired");
    return isUnsaved && this.transport.cluster.mayPredecessorHaveWrite(writeId) ? createMovedResult() : result;
  }

  /** Reports a request that no node would accept as a `WriteError` with `outcome`. */
  private buildRequests<Requests>(outcome: "failed" | "unknown", writeId: string, build: () => Requests): Requests {
    try {
      checkWriteId(writeId);
      if (!this.transport.hasToken) {
        throw new ShiftKVError("unauthenticated", "the client was created without a token");
      }
      return build();
    } catch (error) {
      throw error instanceof ShiftKVError ? new WriteError(outcome, writeId, error) : error;
    }
  }
}

function getResolveTime({ deadline }: Call): number {
  return deadline - Math.min((deadline - performance.now()) * RESOLVE_TIMEOUT_SHARE, MAX_RESOLVE_DURATION_MS);
}

/**
 * Repeats a write whose ID was resolved as saved. The caller may have used the ID for another value, and only a write
 * carries the fingerprint that tells.
 */
async function confirmWrite(call: Call, request: Request): Promise<Result> {
  call.replaceRequest(request);
  const result = await awaitWrite(call, request, call.deadline);
  return result instanceof ShiftKVError ? { outcome: "unknown", error: result } : result;
}

/** Returns an error instead of a result if a node rejects `request`, or once `until` has passed. */
async function awaitWrite(call: Call, request: Request, until: number): Promise<Result | ShiftKVError> {
  for (let attempt; (attempt = await call.awaitReply(until));) {
    if (attempt.request !== request) {
      continue;
    }
    const result = decodeResult(attempt);
    if (result) {
      call.recordAnswer(attempt);
      return result;
    }
    if (isRejection(attempt.reply)) {
      return getReplyError(attempt.reply);
    }
    call.recordFailure(attempt);
  }
  return call.getTimeoutError();
}

/** Determines the outcome of a write that `cause` ended without an answer from the shard. */
async function settleWrite(
  call: Call,
  resolveRequest: Request,
  cause: ShiftKVError,
  isIdReused: boolean,
): Promise<Result> {
  // No refusal of an attempt proves a failure, because `fetch` or a proxy may have transmitted that attempt before.
  if (call.attempts.length === 0 && !isIdReused) {
    return { outcome: "failed", error: cause };
  }
  call.replaceRequest(resolveRequest);
  const result = await awaitResolution(call, resolveRequest);
  if (result.outcome === "unknown") {
    return { outcome: "unknown", error: cause };
  }
  return result.outcome === "saved" ? result : { ...result, error: result.error ?? cause };
}

/** Waits for a final outcome, from `resolveRequest` or from a write attempt that is still in progress. */
async function awaitResolution(call: Call, resolveRequest: Request): Promise<Result> {
  let rejection: ShiftKVError | undefined;
  while (!rejection || call.pendingAttempts.size > 0) {
    const attempt = await call.awaitReply();
    if (!attempt) {
      return { outcome: "unknown", error: rejection ?? call.getTimeoutError() };
    }
    const result = decodeResult(attempt);
    if (result) {
      call.recordAnswer(attempt);
      return result;
    }
    if (attempt.request === resolveRequest && isRejection(attempt.reply)) {
      rejection = getReplyError(attempt.reply);
      call.replaceRequest(undefined);
    } else {
      call.recordFailure(attempt);
    }
  }
  return { outcome: "unknown", error: rejection };
}

/** Returns a result if the reply ends the write: saved, failed at the shard, or with an unusable ID. */
function decodeResult({ request, reply }: CompletedAttempt): Result | undefined {
  if (reply.status !== 200 && !reply.isProblem) {
    return undefined;
  }
  const fields = parseJSONObject(reply.body);
  const sentId = request.headers[WRITE_ID_HEADER];
  // A node repeats the ID that it has received with each outcome.
  if (sentId && fields.outcome && String(fields.write_id).toLowerCase() !== sentId.toLowerCase()) {
    const message = "the node did not receive the write ID, so it cannot be resolved: a proxy has changed write_id";
    return { outcome: "unknown", error: new ShiftKVError("unexpected-response", message) };
  }
  const version = parseVersion(fields.version);
  if (fields.outcome === "saved" && version !== undefined) {
    return { outcome: "saved", version };
  }
  // The other request may be saved under this ID, and resolving the ID would report that as the outcome of this one.
  if (reply.error?.code === "write-id-reused") {
    return { outcome: "unknown", error: reply.error };
  }
  if (fields.outcome === "failed" && fields.is_conflict === true) {
    return { outcome: "failed", error: new ShiftKVError("precondition-failed", "the precondition was false") };
  }
  if (fields.outcome === "failed") {
    return { outcome: "failed", error: reply.error, mayPredecessorSave: fields.may_predecessor_save === true };
  }
  if (fields.outcome === "expired") {
    const error = new ShiftKVError("write-id-expired", "the write ID is older than the results that the shard keeps");
    return { outcome: "unknown", error: reply.error ?? error };
  }
  return undefined;
}

function buildWriteRequest(key: Uint8Array, mutation: Mutation, writeId: string, options: WriteOptions): Request {
  const headers: Record<string, string> = { [WRITE_ID_HEADER]: writeId };
  if (options.ifVersion !== undefined) {
    headers["If-Match"] = `"${formatVersion(options.ifVersion)}"`;
  }
  if (options.ifAbsent) {
    headers["If-None-Match"] = "*";
  }
  if (mutation.method === "DELETE" && mutation.allowsRecreation) {
    headers["Shiftkv-Allow-Recreation"] = "true";
  }
  const body = mutation.method === "PUT" ? encodeValue(mutation.value) : undefined;
  if (body) {
    headers["Shiftkv-Size"] = String(body.length);
  }
  // If a proxy removed the ID from the headers and lost the response, resolving it would call a saved write failed.
  const target = prependParameter(formatKeyTarget(key), `write_id=${writeId}`);
  return { kind: "write", method: mutation.method, target, headers, body };
}

function buildResolveRequest(key: Uint8Array, writeId: string): Request {
  const body = encodeValue(JSON.stringify({ key_base64: btoa(String.fromCharCode(...key)), write_id: writeId }));
  return {
    kind: "write",
    method: "POST",
    target: "/v1/resolve",
    headers: { "Content-Type": "application/json", "Shiftkv-Size": String(body.length) },
    body,
  };
}
