import type { PlannedAttempt } from "./hedging/call-policy.js";
import type { Reply } from "./reply.js";
import type { Request, Transport } from "./transport.js";

/** Ends an attempt of a call with a distant deadline. */
const MAX_ATTEMPT_DURATION_MS = 15_000;

export type CompletedAttempt = Attempt & { reply: Reply };

/** One `fetch` call. */
export class Attempt {
  reply: Reply | undefined;
  private readonly controller = new AbortController();
  private abortTimer: ReturnType<typeof setTimeout> | undefined;

  constructor(
    readonly plan: PlannedAttempt,
    readonly request: Request,
  ) {}

  async sendRequest(transport: Transport, onProgress: (size: number) => void): Promise<CompletedAttempt> {
    this.scheduleAbort(MAX_ATTEMPT_DURATION_MS);
    const reply = await transport.sendRequest(this.plan, this.request, this.controller, onProgress);
    clearTimeout(this.abortTimer);
    return Object.assign(this, { reply });
  }

  /** Aborts the attempt after `delay`, unless it has ended by then. It replaces the earlier delay. */
  scheduleAbort(delay: number): void {
    clearTimeout(this.abortTimer);
    if (!this.reply) {
      this.abortTimer = setTimeout(() => this.abortRequest(), delay);
    }
  }

  abortRequest(): void {
    this.controller.abort();
  }
}
