import { isPending, type PlannedAttempt } from "./planned-attempt.js";

/** The least body that is probed for or aborted. */
export const MIN_UPLOAD_SIZE = 16 << 10;
export const PROBE_TIMEOUT_MS = 4000;
const PROBE_INTERVAL_MS = 1000;
const MAX_DUPLICATE_DURATION_MS = 2000;
const MAX_BUFFERED_SIZE = 768 << 10;
const UPLOAD_DELAY_MS_PER_BYTE = 0.0005;
const DUPLICATE_DELAY_MS_PER_BYTE = 0.03;
const MAX_DUPLICATE_DELAY_MS = 8000;
const SMALL_BODY_SIZE = 4 << 10;
const LARGE_BODY_SIZE = 64 << 10;
const UPLOAD_TIME_FACTOR = 4;

interface UploadSample {
  size: number;
  duration: number;
  answeredAt: number;
}

/** Describes the bodies of the pending attempts of all unfinished calls. */
export class Uplink {
  pendingSize = 0;
  /** The counted size of the bodies beyond one for each call. */
  duplicateSize = 0;
  /** The last answered attempts with at least SMALL_BODY_SIZE and LARGE_BODY_SIZE bytes. */
  smallSample: UploadSample | undefined;
  largeSample: UploadSample | undefined;

  recordUpload(sample: UploadSample): void {
    this.smallSample = sample.size >= SMALL_BODY_SIZE ? sample : this.smallSample;
    this.largeSample = sample.size >= LARGE_BODY_SIZE ? sample : this.largeSample;
  }
}

const isResponsive = (attempt: PlannedAttempt, now: number) =>
  isPending(attempt) && now < (attempt.responsiveUntil ?? 0);

export function recordProbeAnswer(attempt: PlannedAttempt, receivedSize: number, now: number): void {
  attempt.responsiveUntil = now + PROBE_TIMEOUT_MS;
  attempt.receivedSize = Math.max(attempt.receivedSize ?? 0, receivedSize);
}

/** Keeps the duplicates of one call's body from filling a slow link. */
export class Uploads {
  private pendingCount = 0;

  constructor(
    private readonly uplink: Uplink,
    private readonly attempts: readonly PlannedAttempt[],
    private readonly bodySize: number,
    private readonly firstDelay: number,
    private readonly maxDelay: number,
  ) {}

  setPendingCount(count: number): void {
    this.uplink.pendingSize += (count - this.pendingCount) * this.bodySize;
    this.uplink.duplicateSize -= this.getDuplicateSize();
    this.pendingCount = count;
    this.uplink.duplicateSize += this.getDuplicateSize();
  }

  /** Returns the time by which pending bodies lengthen a round. */
  getRoundDelay(): number {
    const { pendingSize, largeSample } = this.uplink;
    return this.limitDelay(pendingSize * UPLOAD_DELAY_MS_PER_BYTE, this.bodySize, largeSample);
  }

  /** Whether pending duplicates, or the progress of the call's own upload, rule out another duplicate. */
  isPostponed(now: number): boolean {
    if (this.bodySize < SMALL_BODY_SIZE || this.pendingCount === 0) {
      return false;
    }
    const lastStart = this.attempts.at(-1)!.startedAt;
    // A call's own hedge postpones only its third attempt, which gives the probes time.
    const size = this.uplink.duplicateSize - (this.attempts.length === 2 ? 0 : this.getDuplicateSize());
    const maxDelay = Math.min(size * DUPLICATE_DELAY_MS_PER_BYTE, MAX_DUPLICATE_DELAY_MS);
    const delay = this.limitDelay(maxDelay, Math.max(size, this.bodySize), this.uplink.smallSample);
    // An upload without reported progress may be lost behind a load balancer.
    const { answeredAt = 0, duration = 0 } = this.uplink.smallSample ?? {};
    const recentDuration = answeredAt > this.attempts[0]!.startedAt - MAX_DUPLICATE_DELAY_MS ? duration : 0;
    const duplicateDuration = this.bodySize * (this.attempts.length - 1) * DUPLICATE_DELAY_MS_PER_BYTE;
    const lostAt = lastStart + Math.max(duplicateDuration, recentDuration) + this.maxDelay;
    const advances = (upload: PlannedAttempt) =>
      isResponsive(upload, now) && (upload.receivedSize! > 0 || now < lostAt);
    return (size > 0 && now < lastStart + this.firstDelay + delay) || this.attempts.some(advances);
  }

  /** Returns the attempts whose node the owner must probe, and those that it must abort. */
  reviewAttempts(now: number): { probed: PlannedAttempt[]; aborted: PlannedAttempt[] } {
    if (this.bodySize < MIN_UPLOAD_SIZE || this.attempts.length < 2) {
      return { probed: [], aborted: [] };
    }
    const [pending, kept] = [this.attempts.filter(isPending), this.selectUpload(now)];
    const probed = (kept ? [kept] : pending).filter(
      ({ startedAt, probedAt = startedAt }) => now >= probedAt + PROBE_INTERVAL_MS,
    );
    probed.forEach((attempt) => (attempt.probedAt = now));
    return { probed, aborted: pending.filter((attempt) => kept && attempt !== kept) };
  }

  /** Returns the only upload that should continue: that which will end first, or else the newest. */
  private selectUpload(now: number): PlannedAttempt | undefined {
    let [kept, earliestEnd]: [PlannedAttempt | undefined, number] = [undefined, Infinity];
    for (const upload of this.attempts.filter((attempt) => isResponsive(attempt, now))) {
      const duration = upload.responsiveUntil! - PROBE_TIMEOUT_MS - upload.startedAt;
      const endsAt = upload.receivedSize
        ? upload.startedAt + (duration * this.bodySize) / upload.receivedSize
        : Infinity;
      if (endsAt <= earliestEnd) {
        [kept, earliestEnd] = [upload, endsAt];
      }
    }
    const isInBuffer = earliestEnd === Infinity && this.bodySize <= MAX_BUFFERED_SIZE;
    return isInBuffer || now < this.attempts.at(-1)!.startedAt + MAX_DUPLICATE_DURATION_MS ? undefined : kept;
  }

  private getDuplicateSize(): number {
    const countedSize = this.bodySize < SMALL_BODY_SIZE ? 0 : Math.min(this.bodySize, LARGE_BODY_SIZE);
    return countedSize * Math.max(this.pendingCount - 1, 0);
  }

  /** Bounds `delay` by the time of `size` bytes at the rate of a recent upload. */
  private limitDelay(delay: number, size: number, sample: UploadSample | undefined): number {
    const startedAt = this.attempts[0]?.startedAt;
    if (!sample || startedAt === undefined || sample.answeredAt <= startedAt - this.maxDelay) {
      return delay;
    }
    const factor = sample.answeredAt - sample.duration < startedAt + this.firstDelay ? UPLOAD_TIME_FACTOR : 1;
    return Math.min(delay, (factor * sample.duration * Math.max(size, sample.size)) / sample.size);
  }
}
