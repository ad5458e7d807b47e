import { parseETag, parseJSONObject } from "./encoding.js";
import { ShiftKVError } from "./errors.js";

export const PROBLEM_TYPE_PREFIX = "urn:shiftkv:problem:";
export const EVENT_STREAM_TYPE = "text/event-stream";
/** Limits how long one response can exclude an endpoint. */
const MAX_RETRY_AFTER_MS = 10_000;

/** The result of one attempt. */
export interface Reply {
  /** 0 if no complete response arrived. */
  status: number;
  body: Uint8Array;
  /** The unread body of an event stream, if the request accepts one. */
  stream?: ReadableStream<Uint8Array>;
  clusterId?: string | undefined;
  version?: bigint | undefined;
  valueSize?: number | undefined;
  /** The bytes of an upload that the node has received, in the reply to a probe. */
  receivedSize?: number | undefined;
  retryAfterMs: number;
  /** Extends `retryAfterMs` to every node. */
  isClusterOverloaded?: boolean | undefined;
  /** Whether the response is an error of a shiftkv node, as opposed to one of a proxy. */
  isProblem: boolean;
  /** The shard that an error names. */
  shard?: number | undefined;
  /** Whether the connection was refused. Only Node.js reveals that. */
  isConnectionRefused?: boolean;
  /** Whether a node refused the TLS handshake for an overload of the cluster. Only Node.js reveals that. */
  isOverloadAlert?: boolean;
  /** Set for a network error and for a status of 400 or more. */
  error?: ShiftKVError | undefined;
}

/** Receives the size of the body so far, and its final size if the response states that. */
export type ProgressListener = (size: number, totalSize: number | undefined) => void;

async function readBody(response: Response, signal: AbortSignal, onProgress: ProgressListener): Promise<Uint8Array> {
  const reader = response.body?.getReader?.();
  if (!reader) {
    return new Uint8Array(await response.arrayBuffer());
  }
  // With `redirect: "error"`, Node.js ignores `signal` once a garbage collection has followed the response's headers.
  const cancelBody = () => void reader.cancel().catch(() => {});
  signal.addEventListener("abort", cancelBody);
  if (signal.aborted) {
    cancelBody();
  }
  const chunks: [Uint8Array, number][] = [];
  const totalSize = parseInteger(response.headers.get("Shiftkv-Size"));
  let size = 0;
  for (let chunk; (chunk = (await reader.read()).value);) {
    chunks.push([chunk, size]);
    onProgress((size += chunk.length), totalSize);
  }
  signal.removeEventListener("abort", cancelBody);
  if (signal.aborted) {
    // A canceled body ends like a complete one.
    throw signal.reason;
  }
  const body = new Uint8Array(size);
  chunks.forEach(([chunk, offset]) => body.set(chunk, offset));
  return body;
}

/** Rejects if the body does not have the length that the node has stated. */
export async function decodeResponse(
  response: Response,
  method: string,
  signal: AbortSignal,
  onProgress: ProgressListener,
): Promise<Reply> {
  const { status, headers } = response;
  const body = await readBody(response, signal, onProgress);
  const valueSize = parseInteger(headers.get("Shiftkv-Size"));
  if (valueSize !== undefined && valueSize !== body.length && method !== "HEAD" && status !== 304) {
    throw new Error(`the response has ${body.length} bytes, but its Shiftkv-Size is ${valueSize}`);
  }
  if (status < 400) {
    const version = parseETag(headers.get("ETag"));
    const receivedSize = parseInteger(headers.get("Shiftkv-Received-Size"));
    return { status, body, version, valueSize, receivedSize, retryAfterMs: 0, isProblem: false };
  }
  const retryAfterMs = Math.min((parseInteger(headers.get("Retry-After")) ?? 0) * 1000, MAX_RETRY_AFTER_MS);
  const failure = { status, body, retryAfterMs, isClusterOverloaded: headers.get("Shiftkv-Overload") === "cluster" };
  const problemType = headers.get("Shiftkv-Problem");
  if (!problemType?.startsWith(PROBLEM_TYPE_PREFIX)) {
    return { ...failure, isProblem: false, error: createUnexpectedResponseError(status) };
  }
  const code = problemType.slice(PROBLEM_TYPE_PREFIX.length);
  const { title = code, detail, shard } = parseJSONObject(body);
  const message = `HTTP ${status}: ${JSON.stringify(detail ? `${title}: ${detail}` : title)}`;
  return {
    ...failure,
    isProblem: true,
    shard: typeof shard === "number" ? shard : undefined,
    error: new ShiftKVError(code, message),
  };
}

/** Returns undefined unless `response` is an event stream. */
export function decodeStreamResponse({ status, headers, body: stream }: Response): Reply | undefined {
  return status === 200 && stream && headers.get("Content-Type")?.startsWith(EVENT_STREAM_TYPE)
    ? { status, body: new Uint8Array(), stream, retryAfterMs: 0, isProblem: false }
    : undefined;
}

export function decodeNetworkError(cause: unknown): Reply {
  const systemError = (cause as { cause?: { code?: unknown } } | undefined)?.cause;
  return {
    status: 0,
    body: new Uint8Array(),
    retryAfterMs: 0,
    isProblem: false,
    isConnectionRefused: systemError?.code === "ECONNREFUSED",
    isOverloadAlert: systemError?.code === "ERR_SSL_TLSV1_ALERT_USER_CANCELLED",
    error: new ShiftKVError("network-error", String(systemError ?? cause), { cause }),
  };
}

/** Describes a reply that is not a success. */
export function getReplyError(reply: Reply): ShiftKVError {
  return reply.error ?? createUnexpectedResponseError(reply.status);
}

/** Reports whether every other node would respond with the same client error. */
export function isRejection({ isProblem, status, error }: Reply): boolean {
  return (
    isProblem &&
    status < 500 &&
    ![408, 421, 429].includes(status) &&
    error?.code !== "unknown-path" &&
    error?.code !== "size-mismatch"
  );
}

export function isShardFull(reply: Reply): boolean {
  return reply.error?.code === "shard-full";
}

function createUnexpectedResponseError(status: number): ShiftKVError {
  return new ShiftKVError("unexpected-response", `unexpected response with HTTP status ${status}`);
}

function parseInteger(text: string | null): number | undefined {
  return text !== null && /^\d+$/.test(text) ? Number(text) : undefined;
}
