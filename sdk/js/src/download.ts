/** Beyond this many bytes, a download is aborted if another has received as much within MAX_PROGRESS_AGE_MS. */
export const MAX_DUPLICATE_SIZE = 32 << 10;
const MAX_PROGRESS_AGE_MS = 100;
/** A call's only download postpones hedges for this long. A second one shows whether the node or the link is slow. */
const MAX_SOLO_DURATION_MS = 300;
/** A duplicate continues while it is this many times as fast as the download that has received the most. */
const MIN_RATE_FACTOR = 2;
/** A link sample releases the hedges of downloads that it exceeds in rate by this factor. */
const MIN_SAMPLE_RATE_FACTOR = 4;
/** A client sends at most one probe of its link in this time. */
export const LINK_PROBE_INTERVAL_MS = 1000;

/** The part of a response that one attempt has received. */
export interface Download {
  /** Counts the downloads of a call from 1. */
  readonly number: number;
  readonly size: number;
  readonly requestedAt: number;
  readonly startedAt: number;
  readonly receivedAt: number;
}

export const EMPTY_DOWNLOAD: Download = {
  number: 0,
  size: 0,
  requestedAt: 0,
  startedAt: 0,
  receivedAt: 0,
};

/** Whether a download has lasted MAX_SOLO_DURATION_MS at a fraction of the rate of `sample`. */
function isFarSlower({ size, startedAt, receivedAt }: Download, sample: Download): boolean {
  const duration = receivedAt - startedAt;
  return (
    duration >= MAX_SOLO_DURATION_MS &&
    sample.size * duration > MIN_SAMPLE_RATE_FACTOR * size * (sample.receivedAt - sample.requestedAt)
  );
}

/** Describes the large responses of a call. */
export class DownloadProgress {
  private newest = EMPTY_DOWNLOAD;
  /** Has received the most. */
  leading = EMPTY_DOWNLOAD;
  /** Set once a probe has shown that the client's link does not limit the call's only download. */
  private isLinkIdle = false;

  /** Returns whether `received` should continue. */
  recordProgress(received: Download): boolean {
    const [{ number, size, startedAt, receivedAt: now }, leading] = [received, this.leading];
    if (number >= this.newest.number) {
      this.newest = received;
    }
    if (size > leading.size || now - leading.receivedAt > MAX_PROGRESS_AGE_MS) {
      this.leading = received;
      return true;
    }
    const isMuchFaster = size * (now - leading.startedAt) > MIN_RATE_FACTOR * leading.size * (now - startedAt);
    return size <= MAX_DUPLICATE_SIZE || isMuchFaster;
  }

  recordIdleLink(): void {
    this.isLinkIdle ||= this.newest.number === 1;
  }

  /** Returns the time to which large responses postpone the start of a round, or zero. */
  getLastProgress(linkSample: Download): number {
    const { newest, leading } = this;
    const isBelowSample =
      newest.startedAt < linkSample.receivedAt + LINK_PROBE_INTERVAL_MS &&
      isFarSlower(newest, linkSample) &&
      isFarSlower(leading, linkSample);
    const needsComparison = newest.number === 1 && (leading.size > MAX_DUPLICATE_SIZE || this.isLinkIdle);
    return needsComparison || isBelowSample
      ? Math.min(leading.receivedAt, newest.startedAt + MAX_SOLO_DURATION_MS)
      : leading.receivedAt;
  }

  /**
   * Returns the duplicate that has answered the call after a probe showed an idle link. Other calls rely only on that,
   * because a probe alone also passes a full link that has fair queuing or a short queue.
   */
  getLinkSample(): Download | undefined {
    return this.isLinkIdle && this.leading.number > 1 ? this.leading : undefined;
  }
}
