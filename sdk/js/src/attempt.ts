import type { PlannedAttempt } from "./hedging/planned-attempt.js";
import { type PendingAttempt, PendingAttempts } from "./pending-attempts.js";
import type { ProgressListener, Reply } from "./reply.js";
import type { Request, Transport } from "./transport.js";

/** Ends an attempt of a call with a distant deadline. */
const MAX_ATTEMPT_DURATION_MS = 15_000;

export type CompletedAttempt = Attempt & { reply: Reply };

/** One `fetch` call. */
export class Attempt implements PendingAttempt {
  reply: Reply | undefined;
  hasResponse = false;
  /** Whether another attempt has answered its call. */
  hasLost = false;
  /** Whether this is a first attempt without a large body, whose call has another one pending. */
  isReplaced = false;
  isDiscarded = false;
  private readonly controller = new AbortController();
  private abortTimer: ReturnType<typeof setTimeout> | undefined;

  constructor(
    readonly plan: PlannedAttempt,
    readonly request: Request,
  ) {}

  async sendRequest(transport: Transport, onProgress: ProgressListener): Promise<CompletedAttempt> {
    this.scheduleAbort(MAX_ATTEMPT_DURATION_MS);
    const pending = transport.attemptsByUrl.get(this.plan.node) ?? new PendingAttempts();
    transport.attemptsByUrl.set(this.plan.node, pending);
    pending.addAttempt(this);
    const reply = await transport.sendRequest(this.plan, this.request, this.controller, (size, totalSize) => {
      pending.recordResponse(this);
      onProgress(size, totalSize);
    });
    if (reply.status !== 0) {
      pending.recordResponse(this);
    }
    if (pending.removeAttempt(this) === 0) {
      transport.attemptsByUrl.delete(this.plan.node);
    }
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

  /** Aborts the attempt to free its connection, which is no failure of its node. */
  discardRequest(): void {
    this.isDiscarded = true;
    this.abortRequest();
  }

  abortRequest(): void {
    this.controller.abort();
  }
}
