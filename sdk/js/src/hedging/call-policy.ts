import type { Selector } from "./selector.js";
import { RETRY_CAPACITY, type TrafficClass } from "./traffic-class.js";

const MAX_IMMEDIATE_RETRIES = 3;
const FREE_RETRY_INTERVAL_MS = 2000;
const UPLOAD_DELAY_MS_PER_BYTE = 0.0005;

export interface PlannedAttempt {
  readonly node: string;
  readonly startedAt: number;
  isFailed?: boolean;
  /** Set once the attempt has counted against `node`. */
  isLost?: boolean;
}

/** Decides when the attempts of one request start, and where they go. */
export class CallPolicy {
  readonly attempts: PlannedAttempt[] = [];
  private readonly firstDelay: number;
  private failureCount = 0;
  private round = 0;
  /** Lets one attempt bypass the limiter. */
  private hasFreeAttempt = true;

  constructor(
    private readonly selector: Selector,
    private readonly trafficClass: TrafficClass,
    private readonly bodySize: number,
    private roundStartedAt: number,
  ) {
    selector.recordCall(roundStartedAt, bodySize);
    trafficClass.retries.capacity = RETRY_CAPACITY - 1 + selector.width;
    this.firstDelay = trafficClass.getHedgeDelay();
  }

  /** Returns an attempt that is due. */
  startAttempt(now: number): PlannedAttempt | undefined {
    if (this.attempts.length > 0 && now >= this.getRoundEnd()) {
      this.startRound(now);
    }
    const isEarlyHedge = this.failureCount === 0 && this.round <= 1;
    const limiter = isEarlyHedge ? this.trafficClass.hedges : this.trafficClass.retries;
    const isDue = this.hasFreeAttempt || (this.attempts.length < this.getDueCount() && limiter.allowsRepeat(now));
    const node =
      isDue && now >= this.roundStartedAt && this.selector.selectNode(now, (node) => this.isEligible(node, now));
    if (!node) {
      return undefined;
    }
    if (!this.hasFreeAttempt) {
      limiter.recordRepeat();
    }
    this.hasFreeAttempt = false;
    this.trafficClass.uploadSize += this.bodySize;
    this.attempts.push({ node, startedAt: now });
    return this.attempts.at(-1);
  }

  getWakeTime(now: number): number {
    return now < this.roundStartedAt
      ? this.roundStartedAt
      : Math.min(this.getRoundEnd(), now + this.trafficClass.schedule.maxDelay);
  }

  recordAnswer(answer: PlannedAttempt, now: number): void {
    this.trafficClass.hedges.recordAnswer();
    this.trafficClass.retries.recordAnswer();
    this.trafficClass.recordLatency(now - answer.startedAt);
    this.recordLosses((attempt) => attempt.isFailed === true);
    this.selector.recordAnswer(answer.node, now);
  }

  recordConnectionFailure(failure: PlannedAttempt, now: number): void {
    this.recordFailure(failure, now, 0);
    this.selector.removePreferred(failure.node);
  }

  recordFailure(failure: PlannedAttempt, now: number, retryAfter: number): void {
    this.failureCount++;
    this.trafficClass.uploadSize -= this.bodySize;
    failure.isFailed = true;
    if (retryAfter > 0) {
      this.trafficClass.busyUntil.set(failure.node, now + retryAfter);
      this.selector.recordRefusal(failure.node, failure.startedAt);
    }
  }

  restartRound(at: number): void {
    this.roundStartedAt = Math.max(this.roundStartedAt, at);
  }

  finish(): void {
    this.trafficClass.uploadSize -= this.bodySize * (this.attempts.length - this.failureCount);
  }

  private getRoundEnd(): number {
    const { schedule, uploadSize } = this.trafficClass;
    const delay = this.round === 0 ? this.firstDelay : schedule.maxDelay;
    return this.roundStartedAt + delay + uploadSize * UPLOAD_DELAY_MS_PER_BYTE;
  }

  private getDueCount(): number {
    const totals = this.trafficClass.schedule.attemptTotals;
    return Math.max(totals[this.round] ?? totals.at(-1)!, 1 + Math.min(this.failureCount, MAX_IMMEDIATE_RETRIES));
  }

  private startRound(now: number): void {
    this.round++;
    this.roundStartedAt = now;
    const freeInterval = this.failureCount > 0 ? FREE_RETRY_INTERVAL_MS : this.trafficClass.schedule.maxDelay;
    this.hasFreeAttempt = now >= this.attempts.at(-1)!.startedAt + freeInterval;
    this.recordLosses((attempt) => !attempt.isFailed && now >= attempt.startedAt + this.firstDelay);
  }

  private recordLosses(isLoss: (attempt: PlannedAttempt) => boolean): void {
    for (const attempt of this.attempts.filter((attempt) => !attempt.isLost && isLoss(attempt))) {
      attempt.isLost = true;
      this.selector.recordLoss(attempt.node, attempt.startedAt);
    }
  }

  private isEligible(node: string, now: number): boolean {
    const { busyUntil, schedule } = this.trafficClass;
    const hasUntriedNode = this.attempts.length < this.selector.nodes.length;
    const excludesNode = (earlier: PlannedAttempt) =>
      earlier.node === node && (hasUntriedNode || (!earlier.isFailed && now < earlier.startedAt + schedule.maxDelay));
    return this.attempts.length === 0 || (now >= (busyUntil.get(node) ?? 0) && !this.attempts.some(excludesNode));
  }
}
