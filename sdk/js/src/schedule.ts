/**
 * When a call starts its attempts. An attempt starts at its early time if the retry budget pays for it, and otherwise
 * at its latest time, which is free. All durations are in milliseconds.
 */
export interface Schedule {
  defaultTimeout: number;
  /** This plus 1.5 times the median latency is the early delay of the first hedge. */
  minHedgeDelay: number;
  /** Element i separates the latest times of attempts i and i + 1. The last element repeats. */
  latestDelays: readonly number[];
  /** The timeout for which `latestDelays` is designed. A shorter one scales them down. */
  referenceTimeout: number;
}

export const READ_SCHEDULE: Schedule = {
  defaultTimeout: 5000,
  minHedgeDelay: 30,
  latestDelays: [400, 300, 200, 200, 150, 100, 100, 100, 100, 500],
  referenceTimeout: 2000,
};

export const WRITE_SCHEDULE: Schedule = {
  defaultTimeout: 15_000,
  minHedgeDelay: 250,
  latestDelays: [800, 700, 600, 500, 400, 400, 400, 1000],
  referenceTimeout: 5000,
};

const HEDGE_DELAY_GROWTH = 1.3;
/** The attempts in a reference timeout once the cluster is overloaded or the shard is down. */
const SPARSE_ATTEMPT_COUNT = 4;
const JITTER_SHARE = 0.2;
const MAX_RETRY_BUDGET = 500;
const RETRY_BUDGET_PER_CALL = 0.5;
/** Assumed until the first answer. An estimate of 0 would multiply the first reads of every page load. */
const INITIAL_LATENCY = 100;

/** What a client knows about all of its reads, or all of its writes. */
export class TrafficClass {
  callCount = 0;
  private medianLatency: number | undefined;
  private retryBudget = MAX_RETRY_BUDGET;

  constructor(readonly schedule: Schedule) {}

  recordCall(): void {
    this.callCount++;
    this.retryBudget = Math.min(this.retryBudget + RETRY_BUDGET_PER_CALL, MAX_RETRY_BUDGET);
  }

  /** Reports that the budget is spent and that the nodes that answer are slow. Silent nodes alone do not cause that. */
  isClusterOverloaded(): boolean {
    return this.retryBudget <= 2 && (this.medianLatency ?? 0) > this.schedule.latestDelays[0]! / 2;
  }

  /** Returns the delay between attempts while the cluster is overloaded or the shard is down, without jitter. */
  getSparseDelay(timeout: number): number {
    return Math.min(timeout, this.schedule.referenceTimeout) / SPARSE_ATTEMPT_COUNT;
  }

  /** Reports whether the budget pays for one early attempt. */
  spendRetryBudget(): boolean {
    if (this.retryBudget < 1) {
      return false;
    }
    this.retryBudget--;
    return true;
  }

  /** Moves the estimate a small step toward `sample`, so that it converges on the median. */
  recordLatency(sample: number): void {
    const estimate = this.medianLatency ?? sample;
    const step = estimate / 16 + 1;
    this.medianLatency = estimate + Math.min(Math.max(sample - estimate, -step), step);
  }

  /** Returns the early delay after the attempt with `attemptIndex`, without jitter. */
  getEarlyDelay(attemptIndex: number): number {
    const firstDelay = this.schedule.minHedgeDelay + 1.5 * (this.medianLatency ?? INITIAL_LATENCY);
    return Math.min(firstDelay * HEDGE_DELAY_GROWTH ** Math.max(attemptIndex - 1, 0), 60_000);
  }

  /** Returns the latest delay after the attempt with `attemptIndex` of a call with `timeout`, without jitter. */
  getLatestDelay(attemptIndex: number, timeout: number): number {
    const { latestDelays, referenceTimeout } = this.schedule;
    return latestDelays[Math.min(attemptIndex, latestDelays.length - 1)]! * Math.min(timeout / referenceTimeout, 1);
  }
}

export function addJitter(delay: number): number {
  return delay * (1 - JITTER_SHARE * Math.random());
}
