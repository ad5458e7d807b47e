const MAX_STALLED_FAILURE_COUNT = 2;

/**
 * Keeps concurrent calls from each repeating the same search for a node that answers. While `limit` calls are overdue,
 * the first of them keeps its schedule, and all others share one probe in each interval.
 */
export class StallDetector {
  limit = 0;
  lastResultAt = 0;
  nextProbeAt = 0;
  private readonly overdueCalls = new Set<object>();
  private firstCall: object | undefined;

  addCall(call: object): void {
    if (this.overdueCalls.size === 0) {
      this.firstCall = call;
    }
    this.overdueCalls.add(call);
  }

  removeCall(call: object): void {
    this.overdueCalls.delete(call);
  }

  /** Whether `call` may start an attempt only from `nextProbeAt` on. */
  needsProbe(call: object, failureCount: number): boolean {
    const keepsSchedule = call === this.firstCall && failureCount < MAX_STALLED_FAILURE_COUNT;
    return this.overdueCalls.size >= this.limit && !keepsSchedule;
  }

  /** Counts an answer or an error. */
  recordResult(now: number): void {
    this.overdueCalls.clear();
    [this.firstCall, this.lastResultAt, this.nextProbeAt] = [undefined, now, 0];
  }
}
