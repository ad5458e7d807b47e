export { Client } from "./client.js";
export { MAX_KEY_SIZE, MAX_VALUE_SIZE } from "./encoding.js";
export { ShiftKVError, WriteError, type ErrorCode } from "./errors.js";
export type * from "./types.js";
export type { Watch } from "./watch/watch.js";
export { createWriteId } from "./write-id.js";
