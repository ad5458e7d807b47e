/** The body in the first full packet of a response exceeds this. */
export const MIN_DOWNLOAD_SIZE = 800;
const MIN_RATE_WINDOW_MS = 150;
const MAX_RATE_GROWTH = 1.25;

interface Mark {
  at: number;
  size: number;
}

interface Download {
  size: number;
  totalSize: number | undefined;
  /** The starts of the last two complete windows, and that of the current one. */
  marks: Mark[];
  isEnded?: boolean;
}

const getRate = (from: Mark, to: Mark) => (to.size - from.size) / (to.at - from.at);

/** A rate is steady unless it grows, as in TCP's slow start. */
function isSteady({ isEnded, marks: [first, second, third] }: Download): boolean {
  return !isEnded && third !== undefined && getRate(second!, third) <= MAX_RATE_GROWTH * getRate(first!, second!);
}

function projectEnd({ size, marks }: Download, totalSize: number, now: number): number {
  return now + (totalSize - size) / getRate(marks[0]!, { at: now, size });
}

/** Describes the responses of one call that are still arriving, and keeps the one that will end first. */
export class Downloads {
  lastProgressAt = 0;
  private readonly all = new Map<object, Download>();
  private leadingSize = 0;

  /** Includes the downloads that have ended. */
  get count(): number {
    return this.all.size;
  }

  /** The owner aborts `attempt` unless `isKept` is set, and reviews the downloads soon if `hasNewRate` is. */
  recordProgress(attempt: object, size: number, totalSize: number | undefined, now: number) {
    const received = this.all.get(attempt) ?? { size, totalSize, marks: [{ at: now, size }] };
    if (received.isEnded) {
      return { isKept: false, hasNewRate: false };
    }
    this.all.set(attempt, received);
    [received.size, this.leadingSize, this.lastProgressAt] = [size, Math.max(this.leadingSize, size), now];
    const hasNewRate = now - received.marks.at(-1)!.at >= MIN_RATE_WINDOW_MS;
    if (hasNewRate) {
      received.marks = [...received.marks.slice(-2), { at: now, size }];
      this.endDuplicates(received, now);
    }
    return { isKept: !received.isEnded, hasNewRate };
  }

  /** Counts an attempt that has completed or failed. */
  recordEnd(attempt: object): void {
    const ended = this.all.get(attempt);
    if (ended) {
      ended.isEnded = true;
    }
  }

  /** Describes the download in progress if there is exactly one, and its end can be projected. */
  projectOnlyDownload(now: number): { endsAt: number; measuredDuration: number } | undefined {
    const [only, other] = [...this.all.values()].filter(({ isEnded }) => !isEnded);
    if (!only || other || !isSteady(only) || only.totalSize === undefined) {
      return undefined;
    }
    return { endsAt: projectEnd(only, only.totalSize, now), measuredDuration: only.marks[2]!.at - only.marks[0]!.at };
  }

  private endDuplicates(received: Download, now: number): void {
    const getEnd = (compared: Download) => projectEnd(compared, compared.totalSize ?? 2 * this.leadingSize, now);
    for (const other of this.all.values()) {
      if (other !== received && isSteady(other) && isSteady(received)) {
        const [winner, loser] = getEnd(received) < getEnd(other) ? [received, other] : [other, received];
        [loser.isEnded, winner.marks] = [true, [{ at: now, size: winner.size }]];
      }
    }
  }
}
