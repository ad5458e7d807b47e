import { Limiter } from "./limiter.js";
import { StallDetector } from "./stall.js";
import { Throttle } from "./throttle.js";
import { Uplink } from "./uploads.js";

export const BACKOFF_DURATION_MS = 5000;
const SMOOTHING_SAMPLE_COUNT = 8;
const DEVIATION_COUNT = 3;
const RETRY_CAPACITY = 11;
const SHARD_RETRY_DEFICIT = 3;
const RETRIES_PER_SECOND = 0.25;
const CALLS_PER_NODE = 3;

export interface Schedule {
  minDelay: number;
  initialDelay: number;
  maxDelay: number;
  /** Element r is the number of attempts up to round r. Each later round adds one. */
  attemptTotals: readonly number[];
  /** Is false for writes, whose timeouts must not delay the calls that resolve them. */
  withholdsFirstAttempts: boolean;
}

export const READ_SCHEDULE: Schedule = {
  minDelay: 50,
  initialDelay: 280,
  maxDelay: 400,
  attemptTotals: [1, 2, 3, 4, 8, 16],
  withholdsFirstAttempts: true,
};
export const WRITE_SCHEDULE: Schedule = {
  minDelay: 250,
  initialDelay: 500,
  maxDelay: 1000,
  attemptTotals: [1, 2, 3, 3, 5, 7],
  withholdsFirstAttempts: false,
};

/** What a client knows about all of its reads, or all of its writes. */
export class TrafficClass {
  readonly hedges: Limiter;
  readonly retries: Limiter;
  /** Pays for the repeats after an error of each shard. */
  readonly shardRetries = new Map<number, Limiter>();
  nextFreeRetryAt = 0;
  /** The end of each node's Retry-After. */
  readonly busyUntil = new Map<string, number>();
  /** Before this time, calls have the greatest hedge delay, and get fewer free attempts. */
  backoffUntil = 0;
  /** No early hedge starts before this time. */
  slowUntil = 0;
  private lastLatency = 0;
  /** Set if the last call to end had neither an answer nor an error. */
  hasUnansweredCall = false;
  readonly stall = new StallDetector();
  readonly throttle: Throttle;
  /** Wakes the calls that `stall` or `throttle` withholds, the newest last. */
  readonly waiters = new Set<() => void>();
  readonly uplink = new Uplink();
  /** The call that has hedged a download which would have met its deadline. */
  comparingCall: object | undefined;
  private mean = 0;
  private deviation = 0;
  private sampleCount = 0;

  constructor(
    readonly schedule: Schedule,
    now: number,
    drawFraction: () => number,
  ) {
    this.hedges = new Limiter(32, 200, 0.5, now);
    this.retries = new Limiter(RETRY_CAPACITY, RETRY_CAPACITY, RETRIES_PER_SECOND, now);
    this.throttle = new Throttle(drawFraction);
  }

  /** Scales the limits with the number of nodes that the client uses. */
  setNodeCount(now: number, count: number): void {
    this.retries.capacity = RETRY_CAPACITY - 1 + count;
    this.stall.limit = CALLS_PER_NODE * count;
    this.throttle.setCapacity(now, CALLS_PER_NODE * count);
  }

  getShardLimiter(shard: number, now: number): Limiter {
    const capacity = this.retries.capacity - SHARD_RETRY_DEFICIT;
    const limiter = this.shardRetries.get(shard) ?? new Limiter(capacity, capacity, RETRIES_PER_SECOND, now);
    this.shardRetries.set(shard, limiter);
    return limiter;
  }

  /** Follows the return of `permitCount` permits. It wakes every waiter unless the throttle is active. */
  wakeWaiters(now: number, permitCount: number): void {
    for (const wake of [...this.waiters].reverse().slice(0, this.throttle.isActive(now) ? permitCount : undefined)) {
      this.waiters.delete(wake);
      wake();
    }
  }

  /** Suspends the early hedges while the last two answers average more than the greatest hedge delay. */
  recordLatency(latency: number, now: number): void {
    this.slowUntil = this.lastLatency + latency >= 2 * this.schedule.maxDelay ? now + BACKOFF_DURATION_MS : 0;
    this.lastLatency = latency;
    const difference = Math.min(latency, this.schedule.maxDelay) - this.mean;
    this.sampleCount = Math.min(this.sampleCount + 1, SMOOTHING_SAMPLE_COUNT);
    this.mean += difference / this.sampleCount;
    this.deviation += (Math.abs(difference) - this.deviation) / (this.sampleCount === 1 ? 4 : this.sampleCount);
  }

  getHedgeDelay(): number {
    const { minDelay, initialDelay, maxDelay } = this.schedule;
    const delay = this.sampleCount === 0 ? initialDelay : this.mean + DEVIATION_COUNT * this.deviation;
    return Math.min(Math.max(delay, minDelay), maxDelay);
  }
}
