/** Separates a step of the wall clock from the noise of reading two clocks. */
const MIN_CLOCK_STEP_MS = 50;

/** Bounds the delay of a reaction after a suspension of the device, which timers do not count. */
export const CLOCK_CHECK_INTERVAL_MS = 500;

/**
 * A monotonic clock that also counts the time in which the device was suspended, which only the wall clock shows. A
 * forward step of the wall clock looks the same, and only makes a proof expire early.
 */
export class SuspensionClock {
  private wallOffset = Date.now() - performance.now();
  private skippedTime = 0;

  getTime(): number {
    const monotonicTime = performance.now();
    const step = Date.now() - monotonicTime - this.wallOffset;
    if (Math.abs(step) >= MIN_CLOCK_STEP_MS) {
      this.wallOffset += step;
      this.skippedTime += Math.max(step, 0);
    }
    return monotonicTime + this.skippedTime;
  }
}
