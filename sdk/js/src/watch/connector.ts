import { ShiftKVError } from "../errors.js";
import { getReplyError } from "../reply.js";
import type { Transport } from "../transport.js";
import type { SuspensionClock } from "./clock.js";
import { MAX_RECONNECTION_JITTER_MS, Stream } from "./stream.js";

const MIN_ATTEMPT_INTERVAL_MS = 500;
const MAX_ATTEMPT_INTERVAL_MS = 5000;
const ATTEMPT_INTERVAL_FACTOR = 1.2;
const ACCEPTED_ATTEMPT_DELAY_MS = 1000;

/** The open and opening streams of each client at each node. Over HTTP/1.1, a browser allows only six for a host. */
const streamCounts = new WeakMap<Transport, Map<string, number>>();

/** Opens the successive streams of one batch, at random nodes. */
export class Connector {
  private interval = MIN_ATTEMPT_INTERVAL_MS;
  /** Has the nodes that have failed since the last stable stream, and the time from which each may be asked again. */
  private readonly retryTimes = new Map<string, number>();
  private clusterRetryTime = 0;
  private drawCount = 0;
  private acceptedAt = -Infinity;
  private readonly streams = new Set<Stream>();
  private readonly streamCounts: Map<string, number>;
  private timer: ReturnType<typeof setTimeout> | undefined;

  constructor(
    private readonly transport: Transport,
    private readonly clock: SuspensionClock,
    private readonly onFailure: (error: ShiftKVError) => void,
  ) {
    this.streamCounts = streamCounts.get(transport) ?? new Map();
    streamCounts.set(transport, this.streamCounts);
  }

  /** Starts attempts after `delay`, and resolves to the first stream whose first event begins. After `close`, it never does. */
  openStream(target: string, delay: number): Promise<Stream> {
    this.close();
    return new Promise((resolve) => {
      const startAttempt = () => {
        const remainingDelay = this.acceptedAt + ACCEPTED_ATTEMPT_DELAY_MS - this.clock.getTime();
        if (remainingDelay > 0 && this.streams.size > 0) {
          this.timer = setTimeout(startAttempt, remainingDelay);
          return;
        }
        const node = this.drawNode();
        if (node) {
          void this.runAttempt(new Stream(node, this.clock), target, resolve);
        }
        this.timer = setTimeout(startAttempt, this.interval * (0.75 + Math.random() / 2));
        this.interval = Math.min(this.interval * ATTEMPT_INTERVAL_FACTOR, MAX_ATTEMPT_INTERVAL_MS);
      };
      this.timer = setTimeout(startAttempt, Math.max(delay, 0));
    });
  }

  recordFailure(node: string, { code, message }: ShiftKVError, retryAfterMs = 0): void {
    this.retryTimes.set(node, this.clock.getTime() + retryAfterMs);
    this.onFailure(new ShiftKVError(code, `${node}: ${message}`));
  }

  resetBackoff(): void {
    this.interval = MIN_ATTEMPT_INTERVAL_MS;
    this.retryTimes.clear();
  }

  /** Spreads the followers whose streams end together. */
  drawReconnectionDelay(): number {
    return this.interval - MIN_ATTEMPT_INTERVAL_MS + Math.random() * MAX_RECONNECTION_JITTER_MS;
  }

  /** Stops the attempts, and closes every stream but `winner`. */
  close(winner?: Stream): void {
    clearTimeout(this.timer);
    this.streams.forEach((stream) => stream === winner || this.removeStream(stream));
  }

  private async runAttempt(stream: Stream, target: string, onOpen: (stream: Stream) => void): Promise<void> {
    this.streams.add(stream);
    this.streamCounts.set(stream.node, (this.streamCounts.get(stream.node) ?? 0) + 1);
    this.transport.counters.attempts++;
    this.transport.onCall?.();
    const failure = await stream.open(this.transport, target, () => (this.acceptedAt = this.clock.getTime()));
    if (!this.streams.has(stream)) {
      return;
    }
    if (!failure) {
      this.close(stream);
      onOpen(stream);
      return;
    }
    this.removeStream(stream);
    this.recordFailure(stream.node, getReplyError(failure), failure.retryAfterMs);
    if (failure.isClusterOverloaded) {
      this.clusterRetryTime = this.clock.getTime() + failure.retryAfterMs;
    }
  }

  private removeStream(stream: Stream): void {
    stream.close();
    this.streams.delete(stream);
    this.streamCounts.set(stream.node, this.streamCounts.get(stream.node)! - 1);
  }

  /** Prefers a node that has not failed, and then one with few streams. None may be pending, or within its Retry-After. */
  private drawNode(): string | undefined {
    const now = this.clock.getTime();
    const pendingNodes = new Set([...this.streams].map((stream) => stream.node));
    let [bestNode, bestRank]: [string | undefined, number] = [undefined, Infinity];
    const { urls, fixedURLs } = this.transport.roster;
    // All of a successor's own URLs may be unreachable.
    const preferred = new Set(++this.drawCount % 2 === 1 ? fixedURLs : []);
    for (const node of now < this.clusterRetryTime ? [] : urls) {
      const retryTime = this.retryTimes.get(node);
      const rank =
        (preferred.has(node) ? 0 : 2e6) +
        (retryTime === undefined ? 0 : 1e6) +
        (this.streamCounts.get(node) ?? 0) +
        Math.random();
      if (rank < bestRank && (retryTime ?? now) <= now && !pendingNodes.has(node)) {
        [bestNode, bestRank] = [node, rank];
      }
    }
    return bestNode;
  }
}
