export const REPLIES_PER_LOSS = 4;
const CONFIRMED_LOSS_SCORE = 2 * REPLIES_PER_LOSS;
const MAX_LOSS_SCORE = 4 * REPLIES_PER_LOSS;
const MIN_LOSS_INTERVAL_MS = 250;
const NODES_PER_FACTOR = 256;
const MAX_FACTOR = 8;

/** Remembers the nodes that leave requests unanswered. It only orders candidates, and never excludes one. */
export class Suspicion {
  private readonly suspects = new Map<string, { lossScore: number; until: number; nextLossAt: number }>();

  recordLoss(node: string, sentAt: number, nodeCount: number): void {
    const suspect = this.suspects.get(node);
    if (suspect && sentAt < suspect.nextLossAt) {
      return;
    }
    const lossScore = Math.min((suspect?.lossScore ?? 0) + REPLIES_PER_LOSS, MAX_LOSS_SCORE);
    const factor = Math.min(Math.floor(nodeCount / NODES_PER_FACTOR) || 1, MAX_FACTOR);
    const until = sentAt + factor * 1000 * 2 ** Math.floor(lossScore / REPLIES_PER_LOSS);
    const nextLossAt = lossScore < CONFIRMED_LOSS_SCORE ? sentAt + MIN_LOSS_INTERVAL_MS : until;
    this.suspects.set(node, { lossScore, until, nextLossAt });
  }

  recordReply(node: string): void {
    const suspect = this.suspects.get(node);
    if (suspect && --suspect.lossScore <= 0) {
      this.suspects.delete(node);
    } else if (suspect && suspect.lossScore < CONFIRMED_LOSS_SCORE) {
      suspect.until = suspect.nextLossAt = 0;
    }
  }

  isSuspected(node: string, now: number): boolean {
    return now < (this.suspects.get(node)?.until ?? 0);
  }

  isConfirmed(node: string, now: number): boolean {
    return this.isSuspected(node, now) && this.suspects.get(node)!.lossScore >= CONFIRMED_LOSS_SCORE;
  }
}
