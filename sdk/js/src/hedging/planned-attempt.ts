export interface PlannedAttempt {
  readonly node: string;
  readonly kind: "first" | "hedge" | "retry";
  readonly startedAt: number;
  /** Set once the attempt has failed or was aborted. */
  endedAt?: number;
  /** Set once the attempt can no longer count against `node`. */
  isScored?: boolean;
  /** Marks an early hedge whose node is reachable, and has done no work for it. */
  isDeclined?: boolean;
  /** Names the upload in probes, which report the bytes that its node has received. */
  requestId?: string;
  probedAt?: number;
  responsiveUntil?: number;
  receivedSize?: number;
}

export const isPending = ({ endedAt }: PlannedAttempt) => endedAt === undefined;
