import { ShiftKVError } from "./errors.js";

/** Returns a UUIDv7 (RFC 9562) with the current time, for the `writeId` option. */
export function createWriteId(): string {
  const bytes = crypto.getRandomValues(new Uint8Array(16));
  const view = new DataView(bytes.buffer);
  view.setBigUint64(0, (BigInt(Date.now()) << 16n) | BigInt(0x7000 | (view.getUint16(6) & 0x0fff)));
  view.setUint8(8, 0x80 | (view.getUint8(8) & 0x3f));
  const digits = Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join("");
  return digits.replace(/^(.{8})(.{4})(.{4})(.{4})/, "$1-$2-$3-$4-");
}

export function checkWriteId(writeId: string): void {
  if (!/^[\da-f]{8}-[\da-f]{4}-7[\da-f]{3}-[89ab][\da-f]{3}-[\da-f]{12}$/i.test(writeId)) {
    throw new ShiftKVError("invalid-write-id", `writeId ${JSON.stringify(writeId)} is not a UUIDv7`);
  }
}
