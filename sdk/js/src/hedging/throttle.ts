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
  /** The time of the last response or late timer. Timeouts without any are an outage, which activates nothing. */
  lastContactAt = 0;
  /** The number of permits that the balance lacks, from 0 to `capacity`. */
  private spentCount = 0;
  private capacity = 0;
  private sign = REFUSAL_SIGN;
  private overloadedUntil = 0;
  /** Keeps the throttle active after an unanswered probe. */
  private probingUntil = 0;
  /** The time of the last timeout that found the balance full, or was of an outage. */
  private firstTimeoutAt = 0;
  /** The nodes that have reported an overload of the cluster since the last answer. */
  private readonly reporters = new Set<string>();

  constructor(private readonly drawFraction: () => number) {}

  setCapacity(now: number, capacity: number): void {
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

  /** Whether an attempt may start only from `nextProbeAt` on. */
  needsProbe(now: number, isDuplicate: boolean): boolean {
    return this.isActive(now) && this.spentCount >= (isDuplicate ? this.capacity / 2 : this.capacity);
  }

  recordAttempt(now: number, isDuplicate: boolean): void {
    if (this.needsProbe(now, isDuplicate)) {
      this.scheduleProbe(now);
    } else if (this.isActive(now)) {
      this.spentCount++;
    }
  }

  /** Returns the permits that the answer has earned. */
  recordAnswer(now: number, isPrompt: boolean): number {
    const permitCount = this.isActive(now) && isPrompt ? 2 : 1;
    this.returnPermits(permitCount);
    this.reporters.clear();
    return permitCount;
  }

  /** Earlier timeouts were probably of blocked keys too, whose errors come late. */
  recordError(now: number): void {
    this.returnPermits(this.isActive(now) ? 1 : this.capacity);
  }

  /** One pause or outage ends all pending calls, so a call from before `firstTimeoutAt` activates nothing. */
  recordTimeout(createdAt: number, now: number, isOverdue: boolean): void {
    if (this.isActive(now) && this.sign === TIMEOUT_SIGN) {
      this.activateThrottle(now, TIMEOUT_SIGN);
    }
    const isOutage = !this.isActive(now) && this.lastContactAt < createdAt;
    if (this.spentCount === 0 || isOutage) {
      this.firstTimeoutAt = now;
    }
    if (isOutage || !isOverdue) {
      return;
    }
    this.spentCount = Math.min(this.spentCount + PERMITS_PER_TIMEOUT, this.capacity);
    const isLasting = createdAt >= this.firstTimeoutAt;
    if (this.isActive(now) || (isLasting && this.spentCount === this.capacity)) {
      this.activateThrottle(now, TIMEOUT_SIGN);
    }
  }

  /** Returns whether the client believes the report of an overloaded cluster by `node`. */
  recordReport(now: number, node: string, minReporterCount: number): boolean {
    const wasActive = this.isActive(now);
    if (!wasActive && this.reporters.add(node).size < minReporterCount) {
      return false;
    }
    this.reporters.clear();
    this.activateThrottle(now, REFUSAL_SIGN);
    if (!wasActive) {
      this.scheduleProbe(now);
      this.limitProbeWait(now);
    }
    return true;
  }

  private returnPermits(count: number): void {
    this.spentCount = Math.max(this.spentCount - count, 0);
    this.probingUntil = 0;
  }

  private activateThrottle(now: number, sign: OverloadSign): void {
    if (!this.isActive(now)) {
      [this.spentCount, this.nextProbeAt] = [this.capacity, now];
    }
    [this.overloadedUntil, this.sign] = [now + sign.throttleDuration, sign];
  }

  private scheduleProbe(now: number): void {
    this.nextProbeAt = now + (0.5 + this.drawFraction()) * this.sign.probeInterval;
    this.probingUntil = this.nextProbeAt + IDLE_DURATION_MS;
  }
}
