import { Limiter } from "./limiter.js";
import { Throttle } from "./throttle.js";

const SMOOTHING_SAMPLE_COUNT = 8;
const DEVIATION_COUNT = 3;
export const RETRY_CAPACITY = 11;

export interface Schedule {
  minDelay: number;
  initialDelay: number;
  maxDelay: number;
  /** Element r is the number of attempts up to round r. Each later round adds one. */
  attemptTotals: readonly number[];
  /** Lets timeouts activate the throttle. That of a write must not delay the call that resolves it. */
  countsTimeouts: boolean;
}

export const READ_SCHEDULE: Schedule = {
  minDelay: 50,
  initialDelay: 280,
  maxDelay: 400,
  attemptTotals: [1, 2, 3, 4, 8, 16],
  countsTimeouts: true,
};
export const WRITE_SCHEDULE: Schedule = {
  minDelay: 250,
  initialDelay: 500,
  maxDelay: 1000,
  attemptTotals: [1, 2, 3, 3, 5, 7],
  countsTimeouts: false,
};

/** Describes an answered attempt. */
export interface UploadSample {
  size: number;
  duration: number;
  answeredAt: number;
}

/** What a client knows about all of its reads, or all of its writes: the latency estimate and the limiters. */
export class TrafficClass {
  /** The sum of the bodies of the pending attempts of unfinished calls. */
  uploadSize = 0;
  /** The last answered attempt with a large body. */
  lastUpload: UploadSample | undefined;
  /** The sum of each call's `duplicateSize`. */
  duplicateSize = 0;
  /** The last answered attempt that could count for `duplicateSize`. */
  lastCountedUpload: UploadSample | undefined;
  nextFreeRetryAt = 0;
  /** The end of each node's Retry-After. */
  readonly busyUntil = new Map<string, number>();
  /** No early hedge starts before this time. */
  backoffUntil = 0;
  /** The calls that have ended since the last answer, except those with an error response. */
  unansweredCount = 0;
  readonly hedges = new Limiter(32, 200, 0.5);
  readonly retries = new Limiter(RETRY_CAPACITY, RETRY_CAPACITY, 0.25);
  readonly throttle = new Throttle();
  /** The nodes that have reported an overload of the cluster since the last answer. */
  readonly overloadReporters = new Set<string>();
  private mean = 0;
  private deviation = 0;
  private sampleCount = 0;

  constructor(readonly schedule: Schedule) {}

  recordLatency(latency: number): void {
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
