// This directory mirrors the Go package internal/protocol/hedging, which explains and measures each rule.
// All times are values of performance.now(), and all durations are milliseconds.

const CALL_RATE_PER_NODE = 5;
const BODY_SIZE_PER_CALL = 32 << 10;
const RATE_WINDOW_MS = 3000;
const SPARE_NODE_COUNT = 3;
const MAX_DRAW_COUNT = 8;
const PROMPT_FACTOR = 4;
const REPLIES_PER_LOSS = 4;
const CONFIRMED_LOSS_SCORE = 2 * REPLIES_PER_LOSS;
const MAX_LOSS_SCORE = 4 * REPLIES_PER_LOSS;
const MIN_LOSS_INTERVAL_MS = 250;
const NODES_PER_SUSPICION_FACTOR = 256;
const MAX_SUSPICION_FACTOR = 8;

type NodeFilter = (node: string) => boolean;

/** Chooses the nodes of one client. */
export class Selector {
  private preferred: string[] = [];
  private callCount = 0;
  private lastCallAt = 0;
  width = 1;
  private readonly suspects = new Map<string, { lossScore: number; until: number; nextLossAt: number }>();

  constructor(public nodes: readonly string[]) {}

  setNodes(nodes: readonly string[]): void {
    this.nodes = nodes;
    this.preferred = this.preferred.filter((node) => nodes.includes(node));
  }

  recordCall(now: number, bodySize: number): void {
    this.callCount =
      this.callCount * Math.exp((this.lastCallAt - now) / RATE_WINDOW_MS) + 1 + bodySize / BODY_SIZE_PER_CALL;
    this.lastCallAt = now;
    this.width = 1 + Math.floor((1000 * this.callCount) / RATE_WINDOW_MS / CALL_RATE_PER_NODE);
  }

  selectNode(now: number, isEligible: NodeFilter): string | undefined {
    const index = drawIndex(this.width);
    const preferred = index < this.preferred.length ? findFromIndex(this.preferred, index, isEligible) : undefined;
    const node = preferred ?? this.drawNode(now, isEligible);
    if (node && !preferred) {
      this.addPreferred(node);
    }
    return node;
  }

  removePreferred(node: string): void {
    this.preferred = this.preferred.filter((other) => other !== node);
  }

  recordLoss(node: string, sentAt: number): void {
    this.removePreferred(node);
    const suspect = this.suspects.get(node);
    if (suspect && sentAt < suspect.nextLossAt) {
      return;
    }
    const lossScore = Math.min((suspect?.lossScore ?? 0) + REPLIES_PER_LOSS, MAX_LOSS_SCORE);
    const factor = Math.min(Math.floor(this.nodes.length / NODES_PER_SUSPICION_FACTOR) || 1, MAX_SUSPICION_FACTOR);
    const until = sentAt + factor * 1000 * 2 ** Math.floor(lossScore / REPLIES_PER_LOSS);
    const nextLossAt = lossScore < CONFIRMED_LOSS_SCORE ? sentAt + MIN_LOSS_INTERVAL_MS : until;
    this.suspects.set(node, { lossScore, until, nextLossAt });
  }

  recordRefusal(node: string, sentAt: number): void {
    const wasPreferred = this.preferred.includes(node);
    this.recordLoss(node, sentAt);
    if (wasPreferred && this.preferred.length <= SPARE_NODE_COUNT) {
      this.addPreferred(node);
    }
  }

  recordAnswer(node: string, now: number, replyCount = 1): void {
    const suspect = this.suspects.get(node);
    if (suspect && (suspect.lossScore -= replyCount) <= 0) {
      this.suspects.delete(node);
    } else if (suspect && suspect.lossScore < CONFIRMED_LOSS_SCORE) {
      suspect.until = suspect.nextLossAt = 0;
    }
    if (!this.isSuspected(node, now)) {
      this.addPreferred(node);
    }
  }

  /** Counts an answer that arrives after its call has ended. */
  recordLateAnswer(node: string, hedgeDelay: number, sentAt: number, now: number): void {
    if (now - sentAt < PROMPT_FACTOR * hedgeDelay) {
      this.recordAnswer(node, now, REPLIES_PER_LOSS);
    }
  }

  private isSuspected(node: string, now: number): boolean {
    return now < (this.suspects.get(node)?.until ?? 0);
  }

  drawNode(now: number, isEligible: NodeFilter): string | undefined {
    for (let drawCount = 0; drawCount < MAX_DRAW_COUNT; drawCount++) {
      const node = this.nodes[drawIndex(this.nodes.length)]!;
      if (isEligible(node) && !this.isSuspected(node, now)) {
        return node;
      }
    }
    return findFromIndex(this.nodes, drawIndex(this.nodes.length), isEligible);
  }

  private addPreferred(node: string): void {
    if (
      this.preferred.length < this.width + SPARE_NODE_COUNT &&
      !this.preferred.includes(node) &&
      this.nodes.includes(node)
    ) {
      this.preferred.push(node);
    }
  }
}

function drawIndex(length: number): number {
  return Math.floor(Math.random() * length);
}

function findFromIndex(nodes: readonly string[], index: number, isEligible: NodeFilter): string | undefined {
  const getNode = (offset: number) => nodes[(index + offset) % nodes.length]!;
  const foundOffset = nodes.findIndex((_, offset) => isEligible(getNode(offset)));
  return foundOffset < 0 ? undefined : getNode(foundOffset);
}
