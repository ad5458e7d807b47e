/** A reachable node responds within this time, with an error if the key's copies are blocked. */
export const RESPONSE_TIMEOUT_MS = 1600;
export const SLOW_ANSWER_LATENCY_MS = 1000;
const PERMITS_PER_NODE = 3;
const PERMITS_PER_TIMEOUT = 2;
/** The next probe is due at most this long after the start of a read. */
const MAX_PROBE_WAIT_MS = 1600;
const IDLE_DURATION_MS = 3000;

/** The limits that follow one sign of an overload. */
interface OverloadSign {
  probeInterval: number;
  throttleDuration: number;
}

const REFUSAL_SIGN: OverloadSign = { probeInterval: 1600, throttleDuration: 3000 };
const TIMEOUT_SIGN: OverloadSign = { probeInterval: 3000, throttleDuration: 9000 };

/**
 * Withholds attempts, first ones too, while they would only wait in a queue: of the cluster, or of the client's own
 * process or link. While it is active, an attempt costs a permit and a prompt answer earns two.
 */
export class Throttle {
  /** From this time on, one attempt needs no permit. */
  nextProbeAt = 0;
  private probeInterval = 0;
  /** The number of permits that the balance lacks, from 0 to `capacity`. */
  private spentCount = 0;
  private capacity = PERMITS_PER_NODE;
  private overloadedUntil = 0;
  /** Keeps the throttle active after an unanswered probe. */
  private probingUntil = 0;
  /** The time of the last timeout that found the balance full. */
  private firstTimeoutAt = 0;
  /** Wakes the withheld calls that have no pending attempt, the newest last. */
  readonly waiters = new Set<() => void>();

  setNodeCount(now: number, count: number): void {
    const capacity = PERMITS_PER_NODE * count;
    if (this.isActive(now)) {
      this.spentCount += capacity - this.capacity;
    }
    this.spentCount = Math.min(Math.max(this.spentCount, 0), capacity);
    this.capacity = capacity;
  }

  limitProbeWait(now: number): void {
    this.nextProbeAt = Math.min(this.nextProbeAt, now + MAX_PROBE_WAIT_MS);
  }

  isActive(now: number): boolean {
    return now < Math.max(this.overloadedUntil, this.probingUntil);
  }

  allowsAttempt(now: number, isDuplicate: boolean): boolean {
    return !this.isActive(now) || this.hasPermit(isDuplicate) || now >= this.nextProbeAt;
  }

  recordAttempt(now: number, isDuplicate: boolean): void {
    if (!this.isActive(now)) {
      return;
    }
    if (this.hasPermit(isDuplicate)) {
      this.spentCount++;
    } else {
      this.scheduleProbe(now);
    }
  }

  recordAnswer(now: number, isPrompt: boolean): void {
    this.returnPermits(now, this.isActive(now) && isPrompt ? 2 : 1);
  }

  /** Earlier timeouts were probably of blocked keys too, whose errors come late. */
  recordErrorResponse(now: number): void {
    if (!this.isActive(now)) {
      this.spentCount = 0;
    }
    this.returnPermits(now, 1);
  }

  /** One pause or short outage ends all pending calls, so a call from before `firstTimeoutAt` activates nothing. */
  recordTimeout(createdAt: number, now: number): void {
    if (this.spentCount === 0) {
      this.firstTimeoutAt = now;
    }
    this.spentCount = Math.min(this.spentCount + PERMITS_PER_TIMEOUT, this.capacity);
    const isLasting = createdAt >= this.firstTimeoutAt;
    if (this.isActive(now) || (isLasting && this.spentCount >= this.capacity)) {
      this.activateThrottle(now, TIMEOUT_SIGN);
    }
  }

  recordClusterOverload(now: number): void {
    const wasActive = this.isActive(now);
    this.activateThrottle(now, REFUSAL_SIGN);
    if (!wasActive) {
      this.scheduleProbe(now);
      this.limitProbeWait(now);
    }
  }

  private returnPermits(now: number, count: number): void {
    this.spentCount = Math.max(this.spentCount - count, 0);
    this.probingUntil = 0;
    for (const wake of [...this.waiters].slice(this.isActive(now) ? -count : 0)) {
      this.waiters.delete(wake);
      wake();
    }
  }

  private hasPermit(isDuplicate: boolean): boolean {
    return this.spentCount < (isDuplicate ? this.capacity / 2 : this.capacity);
  }

  private activateThrottle(now: number, sign: OverloadSign): void {
    if (!this.isActive(now)) {
      [this.spentCount, this.nextProbeAt] = [this.capacity, now];
    }
    this.overloadedUntil = now + sign.throttleDuration;
    this.probeInterval = sign.probeInterval;
  }

  private scheduleProbe(now: number): void {
    this.nextProbeAt = now + this.probeInterval * (0.5 + Math.random());
    this.probingUntil = this.nextProbeAt + IDLE_DURATION_MS;
  }
}
