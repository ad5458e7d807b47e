import type { Endpoint } from "./endpoint.js";
import { isRejection, isShardFull, isShardUnavailable, type Reply } from "./reply.js";
import type { Request, Transport } from "./transport.js";

/** Ends an attempt of a call with a distant deadline. */
const MAX_ATTEMPT_DURATION_MS = 10_000;

export type CompletedAttempt = Attempt & { reply: Reply };

/** One `fetch` call, which updates the health of its endpoint even after its call has returned. */
export class Attempt {
  readonly startedAt = performance.now();
  latency = 0;
  reply: Reply | undefined;
  private readonly controller = new AbortController();
  private abortTimer: ReturnType<typeof setTimeout> | undefined;

  constructor(
    readonly endpoint: Endpoint,
    readonly request: Request,
  ) {}

  /** A reply within `promptLatency` ends the suspicion of the endpoint. */
  async sendRequest(transport: Transport, promptLatency: number): Promise<CompletedAttempt> {
    this.scheduleAbort(MAX_ATTEMPT_DURATION_MS);
    const reply = await transport.sendRequest(this.endpoint, this.request, this.controller);
    clearTimeout(this.abortTimer);
    const now = performance.now();
    this.latency = now - this.startedAt;
    if (!isShardFull(reply) && !isShardUnavailable(reply)) {
      this.updateHealth(reply, now, promptLatency);
    }
    return Object.assign(this, { reply });
  }

  /** Aborts the attempt after `delay`, unless it has ended by then. It replaces the earlier delay. */
  scheduleAbort(delay: number): void {
    clearTimeout(this.abortTimer);
    if (!this.reply) {
      this.abortTimer = setTimeout(() => this.controller.abort(), delay);
    }
  }

  private updateHealth(reply: Reply, now: number, promptLatency: number): void {
    if (reply.retryAfterMs > 0) {
      this.endpoint.busyUntil[this.request.kind] = now + reply.retryAfterMs;
    } else if (reply.error && !isRejection(reply)) {
      this.endpoint.recordFailure(now);
    } else if (this.latency <= promptLatency) {
      this.endpoint.recordSuccess();
    }
  }
}
