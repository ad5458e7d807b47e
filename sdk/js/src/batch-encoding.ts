// The query and the results that /v1/batch and /v1/watch share.
import { formatKeyParameter, formatVersion, parseVersion } from "./encoding.js";
import { ShiftKVError } from "./errors.js";
import { PROBLEM_TYPE_PREFIX } from "./reply.js";
import type { Item, Key, KnownVersions } from "./types.js";

const MAX_BATCH_KEYS = 32;
/** Nodes and common proxies accept 8 KiB of request line and headers. */
const MAX_BATCH_QUERY_SIZE = 6 << 10;

type BatchResult = { status?: number } & Partial<
  Record<"key" | "key_base64" | "value" | "value_base64" | "version" | "problem", string>
>;

export function fitsInRequest(keyQueries: readonly string[], reservedSize = 0): boolean {
  return keyQueries.length <= MAX_BATCH_KEYS && keyQueries.join("&").length + reservedSize <= MAX_BATCH_QUERY_SIZE;
}

export function formatKeyQuery(keyParameter: string, knownVersion: bigint | undefined): string {
  return knownVersion === undefined ? keyParameter : `${keyParameter}&if_none_match=${knownVersion}`;
}

export function parseKnownVersions(keys: readonly Key[], { knownVersions }: KnownVersions): (bigint | undefined)[] {
  if (!Array.isArray(keys)) {
    throw new TypeError("keys must be an array");
  }
  if (knownVersions && knownVersions.length !== keys.length) {
    throw new ShiftKVError(
      "invalid-precondition",
      `knownVersions must be an array of length ${keys.length}, like keys`,
    );
  }
  return (knownVersions ?? []).map((version) => (version === undefined ? undefined : BigInt(formatVersion(version))));
}

/** `parameter` identifies the key. `item` is set for a value, and `code` for a problem. */
export function decodeBatchResult({ status, problem, ...result }: BatchResult) {
  const version = parseVersion(result.version);
  const hasValue = status === 200 && (result.value ?? result.value_base64) !== undefined;
  const item: Item | undefined =
    hasValue && version ? { value: decodeBytes(result.value, result.value_base64), version } : undefined;
  const parameter = formatKeyParameter(decodeBytes(result.key, result.key_base64));
  return { parameter, status, code: problem?.replace(PROBLEM_TYPE_PREFIX, ""), version, item };
}

function decodeBytes(text: string | undefined, base64 = ""): Uint8Array {
  if (text !== undefined) {
    return new TextEncoder().encode(text);
  }
  // Uint8Array.from with a callback is several times slower.
  const characters = atob(base64);
  const bytes = new Uint8Array(characters.length);
  for (let index = 0; index < bytes.length; index++) {
    bytes[index] = characters.charCodeAt(index);
  }
  return bytes;
}
