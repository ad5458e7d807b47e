import type { Selector } from "./selector.js";
import { RESPONSE_TIMEOUT_MS, SLOW_ANSWER_LATENCY_MS } from "./throttle.js";
import { RETRY_CAPACITY, type TrafficClass, type UploadSample } from "./traffic-class.js";

const MAX_IMMEDIATE_RETRIES = 3;
const ERROR_RESERVE = 4;
const LAST_EARLY_ROUND = 2;
const FIRST_WIDE_ROUND = 4;
const BACKOFF_DURATION_MS = 5000;
const FREE_INTERVAL_GROWTH = 2.5;
const MIN_LATENESS_MS = 20;
const PROBE_AGE_DIVISOR = 32;
const MIN_HEADER_REPORTER_COUNT = 2;
const MIN_ALERT_REPORTER_COUNT = 4;
const ALERT_RETRY_AFTER_MS = 1000;
const UPLOAD_DELAY_MS_PER_BYTE = 0.0005;
const MIN_UPLOAD_SAMPLE_SIZE = 64 << 10;
const UPLOAD_TIME_FACTOR = 4;
/** The least body that `reviewUploads` probes for or aborts. */
export const MIN_UPLOAD_SIZE = 16 << 10;
const MIN_COUNTED_SIZE = 4 << 10;
const MAX_COUNTED_SIZE = 64 << 10;
const DUPLICATE_DELAY_MS_PER_BYTE = 0.03;
const MAX_DUPLICATE_DELAY_MS = 8000;
const DUPLICATE_POLL_INTERVAL_MS = 100;
const FREE_RETRY_INTERVAL_MS = 1000;
const MAX_DUPLICATE_DURATION_MS = 2000;
/** A flooded node or a load balancer also answers probes, so a hedge whose node answers them gets longer. */
const MAX_RESPONSIVE_DUPLICATE_DURATION_MS = 5000;
const PROBE_INTERVAL_MS = 1000;
export const PROBE_TIMEOUT_MS = 4000;

export interface PlannedAttempt {
  readonly node: string;
  readonly kind: "first" | "hedge" | "retry";
  readonly startedAt: number;
  isFailed?: boolean;
  /** Set once the attempt can no longer count against `node`. */
  isScored?: boolean;
  /** Set once the other uploads were aborted. Before `responsiveUntil`, only a speculative attempt then starts. */
  isExclusive?: boolean;
  isSpeculative?: boolean;
  probedAt?: number;
  responsiveUntil?: number;
  /** Names the upload in probes, which report the bytes that its node has received. */
  requestId?: string;
  receivedSize?: number;
}

function isResponsive({ isFailed, responsiveUntil = 0 }: PlannedAttempt, now: number): boolean {
  return !isFailed && now < responsiveUntil;
}

/** Is false for attempts at one URL, because a load balancer sends their probes to any node. */
function hasOvertaken(hedge: PlannedAttempt, earlier: PlannedAttempt): boolean {
  return hedge.node !== earlier.node && (hedge.receivedSize ?? 0) > (earlier.receivedSize ?? 0);
}

/** Returns the oldest of `pending` whose nodes answer, a hedge that has overtaken it, or none while all may continue. */
function selectExclusiveUploads(pending: PlannedAttempt[], now: number): PlannedAttempt[] {
  if (!pending[1] || now < pending[1].startedAt + MAX_DUPLICATE_DURATION_MS) {
    return [];
  }
  const responsive = pending.filter((attempt) => isResponsive(attempt, now));
  const keepsHedge = responsive[1] && now < responsive[1].startedAt + MAX_RESPONSIVE_DUPLICATE_DURATION_MS;
  if (!keepsHedge && responsive[0] && responsive[1] && hasOvertaken(responsive[1], responsive[0])) {
    return [responsive[1]];
  }
  return responsive.slice(0, keepsHedge ? 2 : 1);
}

/** Decides when the attempts of one request start, and where they go. */
export class CallPolicy {
  readonly attempts: PlannedAttempt[] = [];
  private readonly firstDelay: number;
  private readonly createdAt: number;
  /** The last result of `getWakeTime`. */
  private wakeAt: number;
  /** Unless zero, the earliest end of the current round. */
  private extendedUntil = 0;
  private failureCount = 0;
  private round = 0;
  /** The counted size of the pending attempts, except one. */
  private duplicateSize = 0;
  /** The part of a limiter's balance that this call may not spend. */
  private reserve = 0;
  /** Lets one attempt bypass the limiter. */
  private hasFreeAttempt = true;
  private isAnswered = false;

  constructor(
    private readonly selector: Selector,
    private readonly trafficClass: TrafficClass,
    private readonly bodySize: number,
    private roundStartedAt: number,
    /** Asks the owner for a `startAttempt` before `getWakeTime`, when another call has returned a permit. */
    private readonly wake: () => void,
  ) {
    selector.recordCall(roundStartedAt, bodySize);
    trafficClass.retries.capacity = RETRY_CAPACITY - 1 + selector.width;
    trafficClass.throttle.setNodeCount(roundStartedAt, selector.width);
    trafficClass.throttle.limitProbeWait(roundStartedAt);
    this.createdAt = this.wakeAt = roundStartedAt;
    this.firstDelay = trafficClass.getHedgeDelay();
  }

  /** Returns an attempt that is due. */
  startAttempt(now: number): PlannedAttempt | undefined {
    const exclusive =
      selectExclusiveUploads(this.listHedgedUploads(), now)[0] ??
      this.attempts.find((attempt) => attempt.isExclusive && isResponsive(attempt, now));
    if (exclusive && !this.mayBeLost(exclusive, now)) {
      this.restartRound(now);
      return undefined;
    }
    if (this.isDuplicatePostponed(now)) {
      return undefined;
    }
    if (this.attempts.length === 0) {
      // The throttle may have withheld the first attempt.
      this.restartRound(now);
    } else if (now >= this.getRoundEnd()) {
      this.endRound(now);
    }
    const isEarly = this.failureCount === 0 && this.round <= LAST_EARLY_ROUND;
    const kind = this.attempts.length === 0 ? "first" : isEarly ? "hedge" : "retry";
    if (kind === "hedge" && now < this.trafficClass.backoffUntil) {
      return undefined;
    }
    const limiter = kind === "hedge" ? this.trafficClass.hedges : this.trafficClass.retries;
    const isDue =
      this.hasFreeAttempt || (this.attempts.length < this.getDueCount() && limiter.allowsRepeat(now, this.reserve));
    const isAllowed = now >= this.roundStartedAt && !this.isThrottled(now);
    const node = isDue && isAllowed && this.selector.selectNode(now, (node) => this.isEligible(node, now));
    if (!node) {
      return undefined;
    }
    this.trafficClass.throttle.waiters.delete(this.wake);
    this.trafficClass.throttle.recordAttempt(now, this.getPendingCount() > 0);
    if (!this.hasFreeAttempt) {
      limiter.recordRepeat();
    }
    this.hasFreeAttempt = false;
    this.trafficClass.uploadSize += this.bodySize;
    this.attempts.push({ node, kind, startedAt: now, isSpeculative: exclusive !== undefined });
    this.updateDuplicateSize(this.getPendingCount());
    return this.attempts.at(-1);
  }

  /**
   * Returns the attempts whose node the owner must probe, and those that it must abort. If a hedge does not answer
   * either, and a node answers a probe, the client's own link is the likely cause, and duplicates would only share it.
   */
  reviewUploads(now: number): { probed: PlannedAttempt[]; aborted: PlannedAttempt[] } {
    const pending = this.listHedgedUploads();
    const exclusive = selectExclusiveUploads(pending, now);
    exclusive.forEach((attempt) => (attempt.isExclusive = true));
    const aborted = pending.filter(
      (attempt) =>
        exclusive.length > 0 &&
        !exclusive.includes(attempt) &&
        (!attempt.isSpeculative || now >= attempt.startedAt + MAX_DUPLICATE_DURATION_MS),
    );
    for (const attempt of aborted) {
      this.markFailed(attempt);
      attempt.isScored = true;
    }
    const probed = pending.filter(
      ({ isFailed, isSpeculative, startedAt, probedAt = startedAt }) =>
        !isFailed && !isSpeculative && now >= probedAt + PROBE_INTERVAL_MS,
    );
    probed.forEach((attempt) => (attempt.probedAt = now));
    return { probed, aborted };
  }

  getWakeTime(now: number): number {
    return (this.wakeAt = this.findWakeTime(now));
  }

  recordAnswer(answer: PlannedAttempt, now: number): void {
    this.isAnswered = true;
    this.trafficClass.unansweredCount = 0;
    this.trafficClass.hedges.recordAnswer();
    this.trafficClass.retries.recordAnswer();
    this.trafficClass.overloadReporters.clear();
    const isPrompt = this.getPendingCount() === 1 && now - answer.startedAt < SLOW_ANSWER_LATENCY_MS;
    this.trafficClass.throttle.recordAnswer(now, isPrompt);
    this.trafficClass.recordLatency(now - answer.startedAt);
    const sample = { size: this.bodySize, duration: now - answer.startedAt, answeredAt: now };
    if (this.bodySize >= MIN_UPLOAD_SAMPLE_SIZE) {
      this.trafficClass.lastUpload = sample;
    }
    if (this.bodySize >= MIN_COUNTED_SIZE) {
      this.trafficClass.lastCountedUpload = sample;
    }
    this.recordLosses((attempt) => attempt.isFailed === true);
    this.selector.recordAnswer(answer.node, now);
  }

  recordDecline(hedge: PlannedAttempt, now: number): void {
    hedge.isScored = true;
    this.startBackoff(now);
  }

  recordConnectionFailure(failure: PlannedAttempt, now: number): void {
    this.markFailed(failure);
    this.selector.removePreferred(failure.node);
    if (this.attempts.length === 1 && now >= this.trafficClass.nextFreeRetryAt) {
      this.hasFreeAttempt = true;
      this.trafficClass.nextFreeRetryAt = now + FREE_RETRY_INTERVAL_MS;
    }
  }

  recordFailure(failure: PlannedAttempt, now: number, retryAfter: number): void {
    this.markFailed(failure);
    if (retryAfter > 0) {
      this.trafficClass.busyUntil.set(failure.node, now + retryAfter);
      this.selector.recordRefusal(failure.node, failure.startedAt);
      if (this.failureCount > 1) {
        this.startBackoff(now);
      }
    } else {
      this.reserve = ERROR_RESERVE;
    }
  }

  /** Is `recordFailure` for a refusal which states that `retryAfter` applies to every node. */
  recordClusterOverload(failure: PlannedAttempt, now: number, retryAfter: number): void {
    this.recordFailure(failure, now, retryAfter);
    this.trafficClass.retries.limitBalanceToHalf();
    this.startBackoff(now);
    this.restartRound(now + Math.min(retryAfter, this.trafficClass.schedule.maxDelay));
    this.recordOverloadReport(failure.node, now, retryAfter, MIN_HEADER_REPORTER_COUNT);
  }

  /** Is `recordConnectionFailure` for a TLS handshake that a node has refused for an overload of the cluster. */
  recordOverloadAlert(failure: PlannedAttempt, now: number): void {
    this.recordConnectionFailure(failure, now);
    this.recordOverloadReport(failure.node, now, ALERT_RETRY_AFTER_MS, MIN_ALERT_REPORTER_COUNT);
  }

  restartRound(at: number): void {
    this.roundStartedAt = Math.max(this.roundStartedAt, at);
  }

  finish(now: number): void {
    this.trafficClass.uploadSize -= this.bodySize * this.getPendingCount();
    this.updateDuplicateSize(0);
    this.trafficClass.throttle.waiters.delete(this.wake);
    if (!this.isAnswered && this.reserve > 0) {
      this.trafficClass.throttle.recordErrorResponse(now);
    } else if (!this.isAnswered) {
      this.trafficClass.unansweredCount++;
      if (this.trafficClass.schedule.countsTimeouts && this.hasOverdueAttempt(now)) {
        this.trafficClass.throttle.recordTimeout(this.createdAt, now);
      }
    }
    for (const { node, isFailed, isScored } of this.attempts) {
      if (!this.isAnswered && !isFailed && !isScored) {
        this.selector.removePreferred(node);
      }
    }
  }

  private findWakeTime(now: number): number {
    const { schedule, throttle } = this.trafficClass;
    if (this.isDuplicatePostponed(now)) {
      return now + DUPLICATE_POLL_INTERVAL_MS;
    }
    if (now < this.roundStartedAt) {
      return this.roundStartedAt;
    }
    if (this.isThrottled(now)) {
      if (this.getPendingCount() === 0) {
        throttle.waiters.add(this.wake);
      }
      // The newest call wakes first and takes the probe, because it has the most time left for an answer.
      return Math.min(throttle.nextProbeAt + (now - this.createdAt) / PROBE_AGE_DIVISOR, now + schedule.maxDelay);
    }
    const interval = this.attempts.length < this.getDueCount() ? this.firstDelay : schedule.maxDelay;
    return Math.min(this.getRoundEnd(), now + interval);
  }

  private recordOverloadReport(node: string, now: number, retryAfter: number, minReporterCount: number): void {
    const { overloadReporters, throttle } = this.trafficClass;
    if (throttle.isActive(now) || overloadReporters.add(node).size >= minReporterCount) {
      overloadReporters.clear();
      throttle.recordClusterOverload(now);
      this.restartRound(now + retryAfter);
    }
  }

  private hasOverdueAttempt(now: number): boolean {
    return this.attempts.some(({ isFailed, startedAt }) => !isFailed && now >= startedAt + RESPONSE_TIMEOUT_MS);
  }

  private isThrottled(now: number): boolean {
    return !this.trafficClass.throttle.allowsAttempt(now, this.getPendingCount() > 0);
  }

  private markFailed(failure: PlannedAttempt): void {
    this.failureCount++;
    this.trafficClass.uploadSize -= this.bodySize;
    this.updateDuplicateSize(this.getPendingCount());
    failure.isFailed = true;
  }

  /** A load balancer answers probes for an upload that is lost, but then no node reports any received bytes. */
  private mayBeLost(upload: PlannedAttempt, now: number): boolean {
    const dueAt =
      this.attempts.at(-1)!.startedAt + this.bodySize * (this.attempts.length - 1) * DUPLICATE_DELAY_MS_PER_BYTE;
    return !upload.receivedSize && now >= dueAt;
  }

  private listHedgedUploads(): PlannedAttempt[] {
    const isHedgedUpload = this.bodySize >= MIN_UPLOAD_SIZE && this.attempts.length > 1;
    return this.attempts.filter(({ isFailed }) => isHedgedUpload && !isFailed);
  }

  private getPendingCount(): number {
    return this.attempts.length - this.failureCount;
  }

  private updateDuplicateSize(pendingCount: number): void {
    if (this.bodySize >= MIN_COUNTED_SIZE) {
      this.trafficClass.duplicateSize -= this.duplicateSize;
      this.duplicateSize = Math.min(this.bodySize, MAX_COUNTED_SIZE) * Math.max(pendingCount - 1, 0);
      this.trafficClass.duplicateSize += this.duplicateSize;
    }
  }

  /**
   * The duplicate bodies of one call postpone those of all others, because an abort may not recall what is in a
   * socket's buffer. On a fast link, the first answer ends that delay.
   */
  private isDuplicatePostponed(now: number): boolean {
    const { duplicateSize, lastCountedUpload } = this.trafficClass;
    // A call's own hedge postpones only its third attempt, which gives the probes of `reviewUploads` time.
    const size = duplicateSize - (this.attempts.length === 2 ? 0 : this.duplicateSize);
    if (this.bodySize < MIN_COUNTED_SIZE || this.getPendingCount() === 0 || size === 0) {
      return false;
    }
    const delay = Math.min(size * DUPLICATE_DELAY_MS_PER_BYTE, MAX_DUPLICATE_DELAY_MS);
    return (
      now <
      this.attempts.at(-1)!.startedAt +
        this.firstDelay +
        this.limitUploadDelay(delay, Math.max(size, this.bodySize), lastCountedUpload)
    );
  }

  private getRoundEnd(): number {
    const { lastUpload, schedule, uploadSize } = this.trafficClass;
    const secondDelay = Math.min(3 * this.firstDelay, schedule.maxDelay);
    const earlyDelays = [this.firstDelay, secondDelay, 2 * schedule.maxDelay - this.firstDelay - secondDelay];
    const delay = earlyDelays[this.round] ?? schedule.maxDelay;
    const uploadDelay = this.limitUploadDelay(uploadSize * UPLOAD_DELAY_MS_PER_BYTE, this.bodySize, lastUpload);
    return Math.max(this.roundStartedAt + delay + uploadDelay, this.extendedUntil);
  }

  private limitUploadDelay(delay: number, size: number, lastUpload: UploadSample | undefined): number {
    const { schedule } = this.trafficClass;
    if (!lastUpload || !this.attempts[0] || lastUpload.answeredAt <= this.attempts[0].startedAt - schedule.maxDelay) {
      return delay;
    }
    const isOvertaken = lastUpload.answeredAt - lastUpload.duration >= this.attempts[0].startedAt + this.firstDelay;
    const factor = isOvertaken ? 1 : UPLOAD_TIME_FACTOR;
    return Math.min(delay, factor * lastUpload.duration * Math.max(size / lastUpload.size, 1));
  }

  private getDueCount(): number {
    const totals = this.trafficClass.schedule.attemptTotals;
    return Math.max(totals[this.round] ?? totals.at(-1)!, 1 + Math.min(this.failureCount, MAX_IMMEDIATE_RETRIES));
  }

  private getFreeInterval(now: number): number {
    const { backoffUntil, schedule, unansweredCount } = this.trafficClass;
    const overloadSignCount = Number(this.failureCount > 0 || now < backoffUntil) + Number(unansweredCount > 1);
    return schedule.maxDelay * FREE_INTERVAL_GROWTH ** overloadSignCount;
  }

  private startBackoff(now: number): void {
    this.trafficClass.backoffUntil = now + BACKOFF_DURATION_MS / this.selector.width;
  }

  /** Extends a round once after a late timer, because the event loop runs timers before it reads responses. */
  private endRound(now: number): void {
    const lateness = now - this.wakeAt;
    if (lateness >= MIN_LATENESS_MS && this.extendedUntil === 0 && this.getPendingCount() > 0) {
      this.extendedUntil = now + Math.min(lateness, this.trafficClass.schedule.maxDelay);
      return;
    }
    this.round++;
    this.extendedUntil = 0;
    this.roundStartedAt = now;
    this.hasFreeAttempt = now >= this.attempts.at(-1)!.startedAt + this.getFreeInterval(now);
    this.recordLosses((attempt) => !attempt.isFailed && now >= attempt.startedAt + this.firstDelay);
  }

  private recordLosses(isLoss: (attempt: PlannedAttempt) => boolean): void {
    for (const attempt of this.attempts.filter((attempt) => !attempt.isScored && isLoss(attempt))) {
      attempt.isScored = true;
      this.selector.recordLoss(attempt.node, attempt.startedAt);
    }
  }

  private isEligible(node: string, now: number): boolean {
    const { busyUntil, schedule } = this.trafficClass;
    const hasUntriedNode = this.attempts.length < this.selector.nodes.length;
    // A single URL may be a load balancer, which sends each attempt to another node.
    const mayRepeat =
      this.selector.nodes.length === 1 && this.round >= FIRST_WIDE_ROUND && this.bodySize < MIN_UPLOAD_SIZE;
    const excludesNode = (earlier: PlannedAttempt) =>
      earlier.node === node &&
      (hasUntriedNode || (!mayRepeat && !earlier.isFailed && now < earlier.startedAt + schedule.maxDelay));
    return this.attempts.length === 0 || (now >= (busyUntil.get(node) ?? 0) && !this.attempts.some(excludesNode));
  }
}
