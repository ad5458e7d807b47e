import type { Downloads } from "./downloads.js";
import type { Limiter } from "./limiter.js";
import { isPending, type PlannedAttempt } from "./planned-attempt.js";
import type { Selector } from "./selector.js";
import { BACKOFF_DURATION_MS, type TrafficClass } from "./traffic-class.js";
import { MIN_UPLOAD_SIZE, Uploads } from "./uploads.js";

/** The owner calls `openSpare` this long after the first attempt. */
export const SPARE_DELAY_MS = 150;
const MAX_IMMEDIATE_RETRIES = 3;
const LAST_EARLY_ROUND = 2;
const FIRST_WIDE_ROUND = 4;
/** From this score on, a round has one attempt. Each sign of a queue scores by how rarely an attack causes it. */
const MAX_QUEUE_SCORE = 3;
const QUEUE_SCORES = { slowAnswers: 1, lateRefusal: 1, slowDecline: 2, lateError: 3 };
const SLOW_ROUND_TRIP_MS = 250;
const FREE_INTERVAL_GROWTH = 2.5;
const FREE_RETRY_INTERVAL_MS = 1000;
const MIN_LATENESS_MS = 20;
const PROBE_AGE_DIVISOR = 32;
const MIN_HEADER_REPORTER_COUNT = 2;
const MIN_ALERT_REPORTER_COUNT = 4;
const ALERT_RETRY_AFTER_MS = 1000;
/** A reachable node responds within this time, with an error if the key's copies are blocked. */
const RESPONSE_TIMEOUT_MS = 1600;
const SLOW_ANSWER_LATENCY_MS = 1000;
const UPLOAD_POLL_INTERVAL_MS = 100;
const TARGET_READ_DURATION_MS = 2000;
const MAX_COMPARISON_COUNT = 3;

/** Decides when the attempts of one request start, and where they go. */
export class CallPolicy {
  readonly attempts: PlannedAttempt[] = [];
  private readonly uploads: Uploads;
  private readonly firstDelay: number;
  private readonly maxDelay: number;
  private round = 0;
  private roundStartedAt: number;
  /** The last result of `getWakeTime`. */
  private wakeAt: number;
  /** Unless zero, the earliest end of the current round. */
  private extendedUntil = 0;
  private failureCount = 0;
  private declineCount = 0;
  private queueScore: number;
  /** Lets the current round at most double the attempts that no node has declined. */
  private attemptLimit = 0;
  /** The shard that the last error has named, or zero. It is undefined before an error. */
  private errorShard: number | undefined;
  /** The number of hedges that slow downloads have caused. */
  private comparisonCount = 0;
  /** Lets one attempt bypass the limiter. */
  private hasFreeAttempt = true;
  private isAnswered = false;
  private hasOverloadReport = false;

  constructor(
    private readonly selector: Selector,
    private readonly trafficClass: TrafficClass,
    private readonly bodySize: number,
    private readonly createdAt: number,
    /** Asks the owner for a `startAttempt` before `getWakeTime`, when another call has released this one. */
    private readonly wake: () => void,
  ) {
    selector.recordCall(createdAt, bodySize);
    trafficClass.setNodeCount(createdAt, selector.width);
    trafficClass.throttle.limitProbeWait(createdAt);
    this.roundStartedAt = this.wakeAt = createdAt;
    this.firstDelay =
      createdAt < trafficClass.backoffUntil ? trafficClass.schedule.maxDelay : trafficClass.getHedgeDelay();
    this.queueScore = createdAt < trafficClass.slowUntil ? QUEUE_SCORES.slowAnswers : 0;
    this.maxDelay = trafficClass.schedule.maxDelay;
    this.uploads = new Uploads(trafficClass.uplink, this.attempts, bodySize, this.firstDelay, this.maxDelay);
  }

  /** Returns an attempt that is due. */
  startAttempt(now: number): PlannedAttempt | undefined {
    if (this.uploads.isPostponed(now)) {
      return undefined;
    }
    this.advanceRound(now);
    const { slowUntil, stall, throttle, waiters } = this.trafficClass;
    const isEarly = this.failureCount === 0 && this.round <= LAST_EARLY_ROUND;
    const kind = this.attempts.length === 0 ? "first" : isEarly ? "hedge" : "retry";
    const isSlow = now < slowUntil && this.comparisonCount === 0;
    const [limiter, isSuspended] = [this.getLimiter(kind, now), kind === "hedge" && (this.declineCount > 0 || isSlow)];
    if (isSuspended || now < Math.max(this.roundStartedAt, this.getProbeTime(now))) {
      return undefined;
    }
    const isDue = this.hasFreeAttempt || (this.isBehindSchedule() && limiter.allowsRepeat(now));
    const node = isDue && ((kind === "retry" && this.findDecliningNode(now)) || this.selectNode(now));
    if (!node) {
      return undefined;
    }
    if (this.isStalled()) {
      stall.nextProbeAt = now + this.maxDelay;
    }
    waiters.delete(this.wake);
    throttle.recordAttempt(now, this.getPendingCount() > 0);
    if (!this.hasFreeAttempt) {
      limiter.recordRepeat();
    }
    this.hasFreeAttempt = false;
    this.attempts.push({ node, kind, startedAt: now });
    this.uploads.setPendingCount(this.getPendingCount());
    return this.attempts.at(-1);
  }

  getWakeTime(now: number): number {
    return (this.wakeAt = this.findWakeTime(now));
  }

  /** Returns a node to probe. The owner passes it to `Selector.recordSpare` if it responds. */
  openSpare(now: number): string | undefined {
    const isWaiting = this.attempts.length === 1 && this.failureCount === 0;
    return isWaiting ? this.selector.drawSpare(now, this.attempts[0]!.node) : undefined;
  }

  /** Precedes `startAttempt`. It postpones the round for a download in progress, and hedges a late one. */
  reviewDownloads(downloads: Downloads, deadline: number, now: number): void {
    this.restartRound(downloads.lastProgressAt);
    const only = downloads.projectOnlyDownload(now);
    const mayHedge = !this.hasFreeAttempt && this.comparisonCount < MAX_COMPARISON_COUNT;
    if (!only || this.attempts.length === 0 || !mayHedge || now < this.getLastStart() + this.maxDelay) {
      return;
    }
    // The two windows of a comparison take twice as long on a shared link.
    const [endsAt, comparisonDuration] = [only.endsAt, 2 * only.measuredDuration];
    const hasTime = now + comparisonDuration <= endsAt && endsAt + comparisonDuration <= deadline;
    const isAffordable = hasTime && downloads.count === 1 && (this.trafficClass.comparingCall ?? this) === this;
    if (endsAt > this.createdAt + TARGET_READ_DURATION_MS && isAffordable) {
      this.trafficClass.comparingCall = this;
    } else if (endsAt <= deadline) {
      return;
    }
    this.hasFreeAttempt = true;
    this.comparisonCount++;
  }

  /** Follows `startAttempt`. Returns the attempts whose node the owner must probe, and those that it must abort. */
  reviewUploads(now: number): { probed: PlannedAttempt[]; aborted: PlannedAttempt[] } {
    const review = this.uploads.reviewAttempts(now);
    for (const attempt of review.aborted) {
      this.endAttempt(attempt, now);
      attempt.isScored = true;
    }
    return review;
  }

  recordAnswer(answer: PlannedAttempt, now: number): void {
    const [{ hedges, retries, shardRetries, stall, throttle, uplink, waiters }, latency] = [
      this.trafficClass,
      now - answer.startedAt,
    ];
    [this.isAnswered, throttle.lastContactAt] = [true, now];
    hedges.recordAnswer();
    retries.recordAnswer();
    if (this.errorShard !== undefined) {
      // The shard is available, so the errors were those of nodes.
      shardRetries.delete(this.errorShard);
    }
    stall.recordResult(now);
    waiters.delete(this.wake);
    const isPrompt = this.getPendingCount() === 1 && latency < SLOW_ANSWER_LATENCY_MS;
    this.trafficClass.wakeWaiters(now, throttle.recordAnswer(now, isPrompt));
    this.trafficClass.recordLatency(latency, now);
    uplink.recordUpload({ size: this.bodySize, duration: latency, answeredAt: now });
    this.recordLosses((attempt) => !isPending(attempt));
    if (!answer.isScored || !this.selector.cancelLoss(answer.node, this.trafficClass, latency, now)) {
      this.selector.recordAnswer(answer.node, now);
    }
    if (this.attempts.length > 1) {
      this.selector.preferWinner(answer.node, now);
    }
  }

  recordDecline(hedge: PlannedAttempt, now: number): void {
    [hedge.isScored, hedge.isDeclined, this.trafficClass.throttle.lastContactAt] = [true, true, now];
    this.declineCount++;
    if (now - hedge.startedAt >= SLOW_ROUND_TRIP_MS) {
      this.queueScore += QUEUE_SCORES.slowDecline;
    }
    this.selector.recordSpare(hedge.node);
    this.startBackoff(now);
  }

  /** Counts a response that is no answer and has no Retry-After. `shard` is the one that it names, or zero. */
  recordError(failure: PlannedAttempt, now: number, shard: number): void {
    this.markFailed(failure, now);
    if (this.round >= FIRST_WIDE_ROUND && now - failure.startedAt >= SLOW_ANSWER_LATENCY_MS) {
      this.queueScore += QUEUE_SCORES.lateError;
    }
    [this.errorShard, this.trafficClass.throttle.lastContactAt] = [shard, now];
    this.trafficClass.stall.recordResult(now);
    this.trafficClass.wakeWaiters(now, 0);
  }

  /** Counts a response with a Retry-After for its node. */
  recordRefusal(failure: PlannedAttempt, now: number, retryAfter: number, isClusterOverloaded = false): void {
    this.markFailed(failure, now);
    this.trafficClass.busyUntil.set(failure.node, now + retryAfter);
    this.trafficClass.throttle.lastContactAt = now;
    this.selector.recordRefusal(failure.node, failure.startedAt, isClusterOverloaded);
    if (now - failure.startedAt >= this.firstDelay) {
      this.queueScore += QUEUE_SCORES.lateRefusal;
    }
    if (this.failureCount > 1) {
      this.startBackoff(now);
    }
  }

  /** Is `recordRefusal` for a response which states that `retryAfter` applies to every node. */
  recordClusterOverload(failure: PlannedAttempt, now: number, retryAfter: number): void {
    this.recordRefusal(failure, now, retryAfter, true);
    this.trafficClass.retries.limitBalanceToHalf();
    this.startBackoff(now);
    this.restartRound(now + Math.min(retryAfter, this.maxDelay));
    this.recordOverloadReport(failure.node, now, retryAfter, MIN_HEADER_REPORTER_COUNT);
  }

  recordConnectionFailure(failure: PlannedAttempt, now: number): void {
    this.markFailed(failure, now);
    this.selector.removePreferred(failure.node);
    if (this.attempts.length === 1 && now >= this.trafficClass.nextFreeRetryAt) {
      this.hasFreeAttempt = true;
      this.trafficClass.nextFreeRetryAt = now + FREE_RETRY_INTERVAL_MS;
    }
  }

  /** Is `recordConnectionFailure` for a TLS handshake that a node has refused for an overload of the cluster. */
  recordOverloadAlert(failure: PlannedAttempt, now: number): void {
    this.recordConnectionFailure(failure, now);
    this.recordOverloadReport(failure.node, now, ALERT_RETRY_AFTER_MS, MIN_ALERT_REPORTER_COUNT);
  }

  /** Counts a download that `Downloads` has ended. Unlike a failure, it is not replaced. */
  recordAbort(aborted: PlannedAttempt, now: number): void {
    this.endAttempt(aborted, now);
    this.recordLosses((attempt) => attempt === aborted);
  }

  restartRound(at: number): void {
    this.roundStartedAt = Math.max(this.roundStartedAt, at);
  }

  finish(now: number): void {
    const { trafficClass } = this;
    const { schedule, stall, throttle, waiters } = trafficClass;
    const isOverdue =
      this.attempts.some(({ startedAt, endedAt = now }) => endedAt - startedAt >= RESPONSE_TIMEOUT_MS) ||
      (this.isStalled() && !throttle.isActive(now));
    waiters.delete(this.wake);
    stall.removeCall(this);
    this.uploads.setPendingCount(0);
    if (trafficClass.comparingCall === this) {
      trafficClass.comparingCall = undefined;
    }
    trafficClass.hasUnansweredCall = !this.isAnswered && this.errorShard === undefined;
    if (this.isAnswered) {
      return;
    }
    if (this.errorShard !== undefined) {
      throttle.recordError(now);
      trafficClass.wakeWaiters(now, 1);
    } else if (schedule.withholdsFirstAttempts) {
      throttle.recordTimeout(this.createdAt, now, isOverdue);
    }
    for (const { node } of this.attempts.filter((attempt) => isPending(attempt) && !attempt.isScored)) {
      this.selector.removePreferred(node);
    }
  }

  private findWakeTime(now: number): number {
    if (now < this.roundStartedAt) {
      return this.roundStartedAt;
    }
    if (this.uploads.isPostponed(now)) {
      return now + UPLOAD_POLL_INTERVAL_MS;
    }
    const probeAt = this.getProbeTime(now);
    if (now < probeAt) {
      if (this.getPendingCount() === 0 || this.isStalled()) {
        this.trafficClass.waiters.add(this.wake);
      }
      // The newest call wakes first and takes the probe, because it has the most time left for an answer.
      return Math.min(probeAt + (now - this.createdAt) / PROBE_AGE_DIVISOR, now + this.maxDelay);
    }
    // The answers of other calls may refill the limiter.
    const interval = this.failureCount === 0 && this.isBehindSchedule() ? this.firstDelay : this.maxDelay;
    return Math.min(this.getRoundEnd(), now + interval);
  }

  private recordOverloadReport(node: string, now: number, retryAfter: number, minReporterCount: number): void {
    this.hasOverloadReport = true;
    if (this.trafficClass.throttle.recordReport(now, node, minReporterCount)) {
      this.restartRound(now + retryAfter);
    }
  }

  /** A refusal or a decline alone does not show an overload to a read, because the onset of an attack causes them too. */
  private getFreeInterval(now: number): number {
    const { backoffUntil, hasUnansweredCall, schedule, throttle } = this.trafficClass;
    const isRefused = (this.failureCount > 0 && this.errorShard === undefined) || now < backoffUntil;
    const isLasting = this.hasOverloadReport || hasUnansweredCall || throttle.isActive(now);
    return this.maxDelay * (isRefused && (isLasting || !schedule.withholdsFirstAttempts) ? FREE_INTERVAL_GROWTH : 1);
  }

  /** Exempts the first attempt of a write, and the first hedge of a read. */
  private isStalled(): boolean {
    const [{ schedule, stall }, count] = [this.trafficClass, this.attempts.length];
    const isExempt = schedule.withholdsFirstAttempts ? count === 1 && this.failureCount === 0 : count === 0;
    return !isExempt && stall.needsProbe(this, this.failureCount);
  }

  /** Returns the time until which the stall detector or the throttle withholds the call, or zero. */
  private getProbeTime(now: number): number {
    const { stall, throttle } = this.trafficClass;
    const isThrottled = throttle.needsProbe(now, this.getPendingCount() > 0);
    return Math.max(isThrottled ? throttle.nextProbeAt : 0, this.isStalled() ? stall.nextProbeAt : 0);
  }

  private getLimiter(kind: PlannedAttempt["kind"], now: number): Limiter {
    const { trafficClass, errorShard } = this;
    if (kind === "hedge") {
      return trafficClass.hedges;
    }
    return errorShard === undefined ? trafficClass.retries : trafficClass.getShardLimiter(errorShard, now);
  }

  private isBehindSchedule(): boolean {
    if (this.queueScore >= MAX_QUEUE_SCORE && this.getLastStart() >= this.roundStartedAt) {
      return false;
    }
    const totals = this.trafficClass.schedule.attemptTotals;
    const total = Math.min(totals[Math.min(this.round, totals.length - 1)]!, this.attemptLimit);
    return this.attempts.length < Math.max(total, 1 + Math.min(this.failureCount, MAX_IMMEDIATE_RETRIES));
  }

  private markFailed(failure: PlannedAttempt, now: number): void {
    this.failureCount++;
    this.endAttempt(failure, now);
  }

  private endAttempt(attempt: PlannedAttempt, now: number): void {
    attempt.endedAt = now;
    this.uploads.setPendingCount(this.getPendingCount());
  }

  private getPendingCount(): number {
    return this.attempts.filter(isPending).length;
  }

  /** Ignores declined hedges, which must not postpone the attempt that replaces them. */
  private getLastStart(): number {
    return this.attempts.filter(({ isDeclined }) => !isDeclined).at(-1)?.startedAt ?? 0;
  }

  private getRoundEnd(): number {
    const secondDelay = Math.min(3 * this.firstDelay, this.maxDelay);
    const earlyDelays = [this.firstDelay, secondDelay, 2 * this.maxDelay - this.firstDelay - secondDelay];
    const delay = (earlyDelays[this.round] ?? this.maxDelay) + this.uploads.getRoundDelay();
    return Math.max(this.roundStartedAt + delay, this.extendedUntil);
  }

  /** Also counts the call as overdue. A download in progress keeps it in its first round, and so does not count. */
  private advanceRound(now: number): void {
    if (this.attempts.length === 0) {
      // The first round begins with the first attempt, which may have been withheld.
      this.restartRound(now);
    } else if (now >= this.getRoundEnd()) {
      this.endRound(now);
    }
    const [{ stall }, isWaiting] = [this.trafficClass, this.round > 0 || this.attempts.length === 0];
    if (isWaiting && now >= Math.max(this.createdAt, stall.lastResultAt) + this.firstDelay) {
      stall.addCall(this);
    }
  }

  /** Extends a round once after a late timer, because the event loop runs timers before it reads responses. */
  private endRound(now: number): void {
    const lateness = now - this.wakeAt;
    if (lateness >= MIN_LATENESS_MS && this.extendedUntil === 0 && this.getPendingCount() > 0) {
      this.extendedUntil = now + Math.min(lateness, this.maxDelay);
      this.trafficClass.throttle.lastContactAt = now;
      return;
    }
    [this.round, this.roundStartedAt, this.extendedUntil] = [this.round + 1, now, 0];
    this.attemptLimit = 2 * this.attempts.length - this.declineCount;
    this.hasFreeAttempt = now >= this.getLastStart() + this.getFreeInterval(now);
    this.recordLosses((attempt) => isPending(attempt) && now >= attempt.startedAt + this.firstDelay);
  }

  private startBackoff(now: number): void {
    this.trafficClass.backoffUntil = now + BACKOFF_DURATION_MS / this.selector.width;
  }

  private recordLosses(isLoss: (attempt: PlannedAttempt) => boolean): void {
    for (const attempt of this.attempts.filter((attempt) => !attempt.isScored && isLoss(attempt))) {
      attempt.isScored = true;
      this.selector.recordLoss(attempt.node, attempt.startedAt);
    }
  }

  /** Returns a node that has declined a hedge of the call, and has had no attempt since. It is known to be reachable. */
  private findDecliningNode(now: number): string | undefined {
    return this.attempts.find(
      ({ node, isDeclined }, index) =>
        isDeclined &&
        !this.attempts.slice(index + 1).some((later) => later.node === node) &&
        now >= (this.trafficClass.busyUntil.get(node) ?? 0),
    )?.node;
  }

  /** Returns a node again only if the call has asked every node. Only a first attempt ignores Retry-After. */
  private selectNode(now: number): string | undefined {
    if (this.attempts.length === 0) {
      return this.selector.selectFirstNode(now);
    }
    const nodeCount = this.selector.nodes.length;
    // A single URL may be a load balancer, which sends each attempt to another node.
    const mayRepeat = nodeCount === 1 && this.round >= FIRST_WIDE_ROUND && this.bodySize < MIN_UPLOAD_SIZE;
    const isRecent = (earlier: PlannedAttempt) => isPending(earlier) && now < earlier.startedAt + this.maxDelay;
    const excluded = this.attempts.filter(
      (earlier) => this.attempts.length < nodeCount || (isRecent(earlier) && !mayRepeat),
    );
    const isEligible = (node: string) =>
      now >= (this.trafficClass.busyUntil.get(node) ?? 0) && !excluded.some((earlier) => earlier.node === node);
    const triedNodes = this.attempts.map(({ node }) => node);
    return this.selector.selectNextNode(now, triedNodes, isEligible);
  }
}
