import { ShiftKVError } from "./errors.js";
import type { Key, Value } from "./types.js";

export const MAX_KEY_SIZE = 1024;
export const MAX_VALUE_SIZE = 1 << 20;

/** Always copies, because a later attempt must send the same bytes even if the caller has modified `input`. */
function copyBytes(name: string, input: string | Uint8Array) {
  if (typeof input === "string") {
    return new TextEncoder().encode(input);
  }
  if (!ArrayBuffer.isView(input)) {
    throw new TypeError(`${name} must be a string or a Uint8Array`);
  }
  return new Uint8Array(input.buffer, input.byteOffset, input.byteLength).slice();
}

/** TextEncoder would silently replace such a surrogate with U+FFFD. */
function hasUnpairedSurrogate(input: string | Uint8Array): boolean {
  return typeof input === "string" && /\p{Surrogate}/u.test(input);
}

export function encodeKey(key: Key): Uint8Array {
  if (hasUnpairedSurrogate(key)) {
    throw new ShiftKVError("invalid-key", "key contains an unpaired UTF-16 surrogate");
  }
  const bytes = copyBytes("key", key);
  if (bytes.length === 0 || bytes.length > MAX_KEY_SIZE) {
    throw new ShiftKVError("invalid-key", `key has ${bytes.length} bytes, and must have 1 to ${MAX_KEY_SIZE}`);
  }
  return bytes;
}

export function encodeValue(value: Value): Uint8Array {
  if (hasUnpairedSurrogate(value)) {
    throw new ShiftKVError("invalid-value", "value contains an unpaired UTF-16 surrogate, which UTF-8 cannot encode");
  }
  const bytes = copyBytes("value", value);
  if (bytes.length > MAX_VALUE_SIZE) {
    throw new ShiftKVError("body-too-large", `value has ${bytes.length} bytes, and the limit is ${MAX_VALUE_SIZE}`);
  }
  return bytes;
}

/** Puts `key` in the query, because `fetch` removes dot segments from a path, also percent-encoded ones. */
export function formatKeyTarget(key: Uint8Array): string {
  return `/v1/kv?${formatKeyParameter(key)}`;
}

export function formatKeyParameter(key: Uint8Array): string {
  const escapeByte = (character: string) => `%${character.charCodeAt(0).toString(16).padStart(2, "0")}`;
  return `key=${String.fromCharCode(...key).replace(/[^\w.~-]/g, escapeByte)}`;
}

/** A node accepts the parameters that replace headers only at the start of the query. */
export function prependParameter(target: string, parameter: string): string {
  return target.includes("?") ? target.replace("?", `?${parameter}&`) : `${target}?${parameter}`;
}

/** Refuses a `number` that may have been rounded to another version. */
export function formatVersion(version: bigint): string {
  if (parseVersion(String(version)) === undefined || (typeof version === "number" && !Number.isSafeInteger(version))) {
    throw new ShiftKVError("invalid-precondition", `version ${version} is not a positive bigint`);
  }
  return String(version);
}

/** Returns the version in an entity tag. A proxy that compresses a response makes its tag weak, or appends the coding. */
export function parseETag(tag: string | null): bigint | undefined {
  return parseVersion(tag?.match(/^(?:W\/)?"(\d*)(?:-[a-z]+)?"$/)?.[1]);
}

/** Versions have 64 bits, so a `number` would round them. */
export function parseVersion(text: unknown): bigint | undefined {
  return typeof text === "string" && /^[1-9]\d{0,19}$/.test(text) ? BigInt(text) : undefined;
}

/** Returns an object without fields if `body` is not a JSON object. */
export function parseJSONObject(body: Uint8Array): Record<string, unknown> {
  try {
    return Object(JSON.parse(new TextDecoder().decode(body)));
  } catch {
    return {};
  }
}
