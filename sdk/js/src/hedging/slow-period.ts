import type { PlannedAttempt } from "./planned-attempt.js";

export const SLOW_ROUND_TRIP_MS = 250;
const LIFETIME_MS = 10_000;
const MIN_QUEUED_NODE_COUNT = 4;
const SEARCHED_NODE_COUNT = 9;

/**
 * Begins with a slow response, and ends with a prompt one. It tells a queue from a block: a queue makes all nodes
 * respond late, whereas a blocked node never responds, and an attack on a few nodes leaves the others prompt.
 */
export class SlowPeriod {
  /** Is true for the nodes that have been slow, and false for those that have only been silent. */
  readonly hasResponded = new Map<string, boolean>();
  private until = 0;
  /** Set once a read has ended without a result. */
  hasTimeout = false;

  /** `attempts` are those of the response's call, unless that has ended. */
  recordResponse(node: string, isSlow: boolean, attempts: readonly PlannedAttempt[], now: number): void {
    if (!isSlow || now >= this.until) {
      this.hasResponded.clear();
      [this.until, this.hasTimeout] = [0, false];
    }
    if (isSlow) {
      this.hasResponded.set(node, true);
      this.until = now + LIFETIME_MS;
      this.addSilentNodes(attempts, now);
    }
  }

  recordTimeout(attempts: readonly PlannedAttempt[], now: number): void {
    if (now < this.until) {
      this.hasTimeout = true;
      this.addSilentNodes(attempts, now);
    }
  }

  suspectsQueue(now: number): boolean {
    return now < this.until && this.hasResponded.size >= MIN_QUEUED_NODE_COUNT;
  }

  /** Reports whether the slow nodes and those of `attempts` are so few that all may be flooded. */
  needsSearch(attempts: readonly PlannedAttempt[], clusterSize: number): boolean {
    const { hasResponded } = this;
    const nodeCount = hasResponded.size + attempts.filter(({ node }) => !hasResponded.has(node)).length;
    return nodeCount < Math.min(SEARCHED_NODE_COUNT, clusterSize);
  }

  private addSilentNodes(attempts: readonly PlannedAttempt[], now: number): void {
    const { hasResponded } = this;
    for (const { node, startedAt } of attempts) {
      if (now - startedAt >= SLOW_ROUND_TRIP_MS && !hasResponded.has(node) && hasResponded.size < SEARCHED_NODE_COUNT) {
        hasResponded.set(node, false);
      }
    }
  }
}
