/** A browser opens this many HTTP/1.1 connections to one origin. Further requests wait. */
const MAX_CONNECTIONS = 6;
/** After this time without a response, the attempts that occupy all connections count as lost. */
const STALL_TIMEOUT_MS = 200;
const REPEATED_STALL_TIMEOUT_MS = 50;

/** The part of an attempt that decides whether it can give up its connection. */
export interface PendingAttempt {
  hasResponse: boolean;
  readonly hasLost: boolean;
  readonly isReplaced: boolean;
  readonly isDiscarded: boolean;
  discardRequest(): void;
}

/**
 * The attempts in progress at one URL. Behind a load balancer, those at an unresponsive node can occupy every
 * connection, while their own hedges wait for one.
 */
export class PendingAttempts {
  private readonly sequenceNumbers = new Map<PendingAttempt, number>();
  private startedCount = 0;
  /** The highest sequence number with a response. */
  private respondedNumber = 0;
  private hasRecentResponse = false;
  /** Once set, a losing attempt gets no time to end by itself. */
  private hasStalled = false;
  private timer: ReturnType<typeof setTimeout> | undefined;

  addAttempt(attempt: PendingAttempt): void {
    this.sequenceNumbers.set(attempt, ++this.startedCount);
    this.scheduleReview();
  }

  recordResponse(attempt: PendingAttempt): void {
    attempt.hasResponse = this.hasRecentResponse = true;
    this.respondedNumber = Math.max(this.respondedNumber, this.sequenceNumbers.get(attempt)!);
  }

  /** Returns the number of remaining attempts. */
  removeAttempt(attempt: PendingAttempt): number {
    this.sequenceNumbers.delete(attempt);
    this.hasStalled ||= attempt.isDiscarded && !attempt.hasLost;
    if (this.hasStalled) {
      this.sequenceNumbers.forEach((_, other) => other.hasLost && other.discardRequest());
    }
    this.cancelReview();
    this.scheduleReview();
    return this.sequenceNumbers.size;
  }

  private cancelReview(): void {
    clearTimeout(this.timer);
    this.timer = undefined;
  }

  private scheduleReview(): void {
    if (this.timer === undefined && this.sequenceNumbers.size > MAX_CONNECTIONS) {
      this.hasRecentResponse = false;
      const timeout = this.hasStalled ? REPEATED_STALL_TIMEOUT_MS : STALL_TIMEOUT_MS;
      this.timer = setTimeout(() => this.abortRedundantAttempts(), timeout);
    }
  }

  private abortRedundantAttempts(): void {
    const attempts = [...this.sequenceNumbers.keys()];
    const overtaken = attempts.filter((attempt) => this.sequenceNumbers.get(attempt)! < this.respondedNumber);
    // More overtaken attempts than connections show that the limit does not apply, as in Node.js or with HTTP/2.
    if (!this.hasRecentResponse && overtaken.length <= MAX_CONNECTIONS) {
      attempts
        .filter(
          (attempt) => attempt.hasLost || (attempt.isReplaced && !attempt.hasResponse && overtaken.includes(attempt)),
        )
        .forEach((attempt) => attempt.discardRequest());
    }
    this.cancelReview();
    this.scheduleReview();
  }
}
