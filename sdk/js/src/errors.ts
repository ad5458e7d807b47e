/** The name of a node's problem type, or a condition that the client detects. Newer nodes may add names. */
export type ErrorCode =
  | "aborted"
  | "closed"
  | "timeout"
  | "network-error"
  | "unexpected-response"
  | "body-too-large"
  | "forbidden"
  | "invalid-key"
  | "invalid-precondition"
  | "invalid-value"
  | "invalid-write-id"
  | "precondition-failed"
  | "unauthenticated"
  | "write-cancelled"
  | "write-id-expired"
  | "write-id-reused"
  | (string & {});

/** The error of a call. `code` is stable, and `message` may change. */
export class ShiftKVError extends Error {
  override name = "ShiftKVError";

  constructor(
    readonly code: ErrorCode,
    message: string,
    options?: { cause?: unknown },
  ) {
    super(message, options);
  }
}

/** A write that is not known to be saved. `failed` is final. After `unknown`, repeat or resolve `writeId`. */
export class WriteError extends ShiftKVError {
  override name = "WriteError";

  constructor(
    readonly outcome: "failed" | "unknown",
    readonly writeId: string,
    cause: ShiftKVError,
  ) {
    super(cause.code, `write ${writeId} has the outcome ${outcome}: ${cause.message}`, { cause });
  }
}
