import { Call } from "./call.js";
import { decodeBatchResult, fitsInRequest, formatKeyQuery, parseKnownVersions } from "./batch-encoding.js";
import { encodeKey, formatKeyParameter, parseJSONObject } from "./encoding.js";
import { ShiftKVError } from "./errors.js";
import { awaitRead } from "./read.js";
import { createReadRequest, type Transport } from "./transport.js";
import type { CallOptions, Item, Key, KnownVersions } from "./types.js";

const MAX_CONCURRENT_BATCHES = 4;
/** Separates a download that has exceeded the transfer timeout from an aborted duplicate. */
const MIN_TRUNCATION_DELAY_MS = 5000;

/** Maps the query of each key that has an answer to its item, or to undefined if it is absent. */
type Items = Map<string, Item | "not-modified" | undefined>;

export async function readKeys(
  transport: Transport,
  keys: readonly Key[],
  options: CallOptions & KnownVersions,
): Promise<(Item | "not-modified" | undefined)[]> {
  const versions = parseKnownVersions(keys, options);
  const parameters = keys.map((key, index) => formatKeyQuery(formatKeyParameter(encodeKey(key)), versions[index]));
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
    return typeof item === "object" ? { ...item, value: item.value.slice() } : item;
  });
}

function splitBatches(parameters: Iterable<string>): string[][] {
  const batches: string[][] = [];
  for (const parameter of parameters) {
    const last = batches.at(-1);
    if (last && fitsInRequest([...last, parameter])) {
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
    for (const result of reply.status === 200 && Array.isArray(results) ? results : []) {
      const { parameter, status, code, version, item } = decodeBatchResult(result);
      if (item || code === "not-found") {
        // The key may be repeated with several known versions.
        for (const query of missing.filter((query) => query.split("&")[0] === parameter)) {
          items.set(query, item && query === formatKeyQuery(parameter, version) ? "not-modified" : item);
        }
      } else if (status === 304 && version) {
        items.set(formatKeyQuery(parameter, version), "not-modified");
      } else {
        reply.error = new ShiftKVError(code ?? "unexpected-response", `status ${status} for ${parameter}`);
      }
    }
    missing = missing.filter((parameter) => !items.has(parameter));
    call.request = createRequest();
    return missing.length === 0 || undefined;
  });
}
