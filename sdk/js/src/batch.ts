import { Call } from "./call.js";
import { encodeKey, formatKeyParameter, parseJSONObject, parseVersion } from "./encoding.js";
import { ShiftKVError } from "./errors.js";
import { awaitRead } from "./read.js";
import { PROBLEM_TYPE_PREFIX } from "./reply.js";
import { createReadRequest, type Transport } from "./transport.js";
import type { CallOptions, Item, Key } from "./types.js";

const MAX_BATCH_KEYS = 32;
/** Nodes and common proxies accept 8 KiB of request line and headers. */
const MAX_BATCH_QUERY_SIZE = 6 << 10;
const MAX_CONCURRENT_BATCHES = 4;
/** Separates a download that has exceeded the transfer timeout from an aborted duplicate. */
const MIN_TRUNCATION_DELAY_MS = 5000;

type BatchResult = { status: number } & Partial<
  Record<"key" | "key_base64" | "value" | "value_base64" | "version" | "problem", string>
>;

/** Maps the query parameter of each key that has an answer to its item, or to undefined if it is absent. */
type Items = Map<string, Item | undefined>;

export async function readKeys(
  transport: Transport,
  keys: readonly Key[],
  options: CallOptions,
): Promise<(Item | undefined)[]> {
  const parameters = keys.map((key) => formatKeyParameter(encodeKey(key)));
  const batches = splitBatches(new Set(parameters));
  const items: Items = new Map();
  const runWorker = async () => {
    for (let batch; (batch = batches.pop());) {
      await readBatch(transport, batch, items, options);
    }
  };
  await Promise.all(Array.from({ length: MAX_CONCURRENT_BATCHES }, runWorker)).finally(() => (batches.length = 0));
  return parameters.map((parameter) => {
    const item = items.get(parameter);
    // The results of a repeated key must not share a buffer.
    return item && { ...item, value: item.value.slice() };
  });
}

function splitBatches(parameters: Iterable<string>): string[][] {
  const batches: string[][] = [];
  for (const parameter of parameters) {
    const last = batches.at(-1);
    if (last && last.length < MAX_BATCH_KEYS && last.join("&").length + parameter.length < MAX_BATCH_QUERY_SIZE) {
      last.push(parameter);
    } else {
      batches.push([parameter]);
    }
  }
  return batches;
}

/** Collects results from any attempts. Each later attempt asks only for the keys that still lack one. */
async function readBatch(transport: Transport, missing: string[], items: Items, options: CallOptions): Promise<void> {
  let [maxKeyCount, requestChangedAt] = [missing.length, performance.now()];
  const createRequest = () => createReadRequest(`/v1/batch?${missing.slice(0, maxKeyCount).join("&")}`);
  const call = new Call(transport, createRequest(), options);
  await awaitRead(call, (reply) => {
    if (
      reply.status === 0 &&
      call.downloads.count > 0 &&
      performance.now() - requestChangedAt > MIN_TRUNCATION_DELAY_MS
    ) {
      // The response may be too large for the transfer timeout.
      maxKeyCount = Math.ceil(Math.min(maxKeyCount, missing.length) / 2);
      requestChangedAt = performance.now();
    } else if (reply.status === 200) {
      requestChangedAt = performance.now();
    }
    const { results } = parseJSONObject(reply.body);
    for (const result of reply.status === 200 && Array.isArray(results) ? (results as BatchResult[]) : []) {
      const parameter = formatKeyParameter(decodeBytes(result.key, result.key_base64));
      const [version, code] = [parseVersion(result.version), result.problem?.replace(PROBLEM_TYPE_PREFIX, "")];
      if (result.status === 200 && version) {
        items.set(parameter, { value: decodeBytes(result.value, result.value_base64), version });
      } else if (code === "not-found") {
        items.set(parameter, undefined);
      } else {
        reply.error = new ShiftKVError(code ?? "unexpected-response", `status ${result.status} for ${parameter}`);
      }
    }
    missing = missing.filter((parameter) => !items.has(parameter));
    call.request = createRequest();
    return missing.length === 0 || undefined;
  });
}

function decodeBytes(text: string | undefined, base64 = ""): Uint8Array {
  return text === undefined
    ? Uint8Array.from(atob(base64), (character) => character.charCodeAt(0))
    : new TextEncoder().encode(text);
}
