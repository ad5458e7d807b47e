import { Attempt, type CompletedAttempt } from "./attempt.js";
import { drawEndpoint, pickEndpoint, type Endpoint } from "./endpoint.js";
import { ShiftKVError } from "./errors.js";
import { getReplyError, isShardFull, isShardUnavailable } from "./reply.js";
import { addJitter, type TrafficClass } from "./schedule.js";
import type { Request, Transport } from "./transport.js";
import type { CallOptions } from "./types.js";

const MAX_PENDING_ATTEMPTS = 24;
/** This times the first hedge delay is the longest latency that ends a suspicion. */
const PROMPT_REPLY_FACTOR = 4;
/** Postpones the hedges of a large write by 200 ms for each megabyte. */
const UPLOAD_DELAY_MS_PER_BYTE = 0.0002;
/**
 * How long an attempt may outlive its call. An abort closes an HTTP/1.1 connection, so a slow node gets time to
 * reply. A silent node must not occupy the browser's six connections to it, or keep a Node.js process running.
 */
const LOSING_ATTEMPT_TIMEOUT_MS = 1000;

/** Starts the attempts of one operation on schedule. Its owner decides which reply is final, and then calls `stop`. */
export class Call {
  readonly deadline: number;
  /** The attempts of all requests. */
  readonly attempts: Attempt[] = [];
  /** The attempts that `awaitReply` has not returned yet. */
  readonly pendingAttempts = new Set<Attempt>();
  private readonly completedAttempts: CompletedAttempt[] = [];
  private readonly signal: AbortSignal | undefined;
  private lastFailure: CompletedAttempt | undefined;
  /** Counts the nodes that got no answer for the key. After two, others do no better. */
  private unavailableCount = 0;
  private resumeWaiter: (() => void) | undefined;
  private readonly notifyWaiter = () => this.resumeWaiter?.();

  // The remaining fields describe the current request, which is undefined while no attempt may start.
  private request: Request | undefined;
  private requestAttempts: Attempt[] = [];
  private timeout = 0;
  private earlyAt = 0;
  private latestAt = 0;
  /** Also counts the tries that found no endpoint or no budget, so that those back off too. */
  private tryCount = 0;
  private isLate = false;

  constructor(
    private readonly transport: Transport,
    private readonly trafficClass: TrafficClass,
    request: Request,
    { timeoutMs = trafficClass.schedule.defaultTimeout, signal }: CallOptions,
  ) {
    if (!Number.isFinite(timeoutMs) || timeoutMs <= 0) {
      throw new RangeError(`timeoutMs is ${timeoutMs}, and must be a positive finite number`);
    }
    this.deadline = performance.now() + timeoutMs;
    this.signal = signal;
    signal?.addEventListener("abort", this.notifyWaiter);
    transport.closeListeners.add(this.notifyWaiter);
    trafficClass.recordCall();
    this.replaceRequest(request);
  }

  /** Restarts the schedule for `request`. Replies to earlier requests still arrive. */
  replaceRequest(request: Request | undefined): void {
    this.request = request;
    this.requestAttempts = [];
    this.tryCount = 0;
    this.earlyAt = this.latestAt = performance.now();
    this.timeout = this.deadline - this.earlyAt;
  }

  stop(): void {
    this.signal?.removeEventListener("abort", this.notifyWaiter);
    this.transport.closeListeners.delete(this.notifyWaiter);
    this.pendingAttempts.forEach((attempt) => attempt.scheduleAbort(LOSING_ATTEMPT_TIMEOUT_MS));
  }

  /** Returns the next attempt to complete, or undefined once `until` has passed or the call is aborted. */
  async awaitReply(until = this.deadline): Promise<CompletedAttempt | undefined> {
    for (;;) {
      const completed = this.completedAttempts.shift();
      if (completed) {
        this.pendingAttempts.delete(completed);
        return completed;
      }
      const now = performance.now();
      if (now >= until || this.signal?.aborted || this.transport.isClosed) {
        return undefined;
      }
      if (this.request && now >= this.earlyAt) {
        this.tryAttempt(this.request, now);
      }
      const resumeAt = Math.min(until, this.request ? this.earlyAt : now + LOSING_ATTEMPT_TIMEOUT_MS);
      const timer = setTimeout(this.notifyWaiter, Math.ceil(resumeAt - now));
      await new Promise<void>((resolve) => (this.resumeWaiter = resolve));
      clearTimeout(timer);
    }
  }

  /** Suspects the silent endpoints that were asked before the one that gave the final reply. */
  recordAnswer(answer: CompletedAttempt): void {
    this.trafficClass.recordLatency(answer.latency);
    for (const attempt of this.requestAttempts) {
      if (!attempt.reply && attempt.startedAt < answer.startedAt) {
        attempt.endpoint.recordFailure(performance.now());
      }
    }
  }

  /** Makes the next attempt start at once, unless another endpoint cannot do better. */
  recordFailure(failure: CompletedAttempt): void {
    // An explanation from a node is more useful to the caller than a later network error.
    if (!this.lastFailure?.reply.isProblem || failure.reply.isProblem) {
      this.lastFailure = failure;
    }
    const maxImmediateCount = Math.min(this.transport.endpoints.length, this.trafficClass.schedule.latestDelays.length);
    if (isShardFull(failure.reply)) {
      this.earlyAt = performance.now() + failure.reply.retryAfterMs;
    } else if (isShardUnavailable(failure.reply) && ++this.unavailableCount > 1) {
      this.earlyAt = this.latestAt = performance.now() + addJitter(this.trafficClass.getSparseDelay(this.timeout));
    } else if (this.requestAttempts.length < maxImmediateCount) {
      this.earlyAt = 0;
    }
  }

  /** Explains why `awaitReply` returned undefined. */
  getTimeoutError(): ShiftKVError {
    if (this.transport.isClosed) {
      return new ShiftKVError("closed", "the client is closed");
    }
    if (this.signal?.aborted) {
      return new ShiftKVError("aborted", "the call was aborted by its signal", { cause: this.signal.reason });
    }
    const message = `no node gave a final answer in ${this.attempts.length} attempts before the timeout`;
    if (!this.lastFailure) {
      return new ShiftKVError("timeout", message);
    }
    const { endpoint, reply } = this.lastFailure;
    const cause = getReplyError(reply);
    return new ShiftKVError("timeout", `${message}; last failure, from ${endpoint.url}: ${cause.message}`, { cause });
  }

  /** Starts an attempt if an endpoint and the budget allow it, and sets the time of the next try. */
  private tryAttempt(request: Request, now: number): void {
    const isDue = now >= this.latestAt;
    const endpoint =
      this.pendingAttempts.size < MAX_PENDING_ATTEMPTS ? this.selectEndpoint(request, now, isDue) : undefined;
    if (endpoint && (isDue || this.trafficClass.spendRetryBudget())) {
      const attemptIndex = this.requestAttempts.length;
      let latestDelay = this.trafficClass.getLatestDelay(attemptIndex, this.timeout);
      // A call that is still unanswered counts now, so the client notices an overload before any timeout.
      if (isDue && attemptIndex > 0 && !this.isLate) {
        this.isLate = true;
        this.trafficClass.recordLatency(this.timeout);
      }
      if (this.trafficClass.isClusterOverloaded()) {
        latestDelay = Math.max(latestDelay, this.trafficClass.getSparseDelay(this.timeout));
      }
      if (attemptIndex >= this.trafficClass.schedule.latestDelays.length - 1 || now - this.latestAt > latestDelay) {
        this.latestAt = now;
      }
      this.latestAt += addJitter(latestDelay);
      this.startAttempt(new Attempt(endpoint, request));
    }
    const uploadDelay = (request.body?.length ?? 0) * UPLOAD_DELAY_MS_PER_BYTE;
    this.earlyAt = now + addJitter(this.trafficClass.getEarlyDelay(this.tryCount++) + uploadDelay);
    if (this.latestAt > now) {
      this.earlyAt = Math.min(this.earlyAt, this.latestAt);
    }
  }

  /**
   * Prefers an endpoint that the call has not tried. Only a first attempt may go to one that is within its
   * Retry-After, and only if all are: the client then neither multiplies an overload nor leaves the cluster idle.
   */
  private selectEndpoint(request: Request, now: number, isDue: boolean): Endpoint | undefined {
    const { endpoints } = this.transport;
    const pickExcept = (excluded: Attempt[]) =>
      pickEndpoint(
        endpoints,
        now,
        (candidate) =>
          now >= candidate.busyUntil[request.kind] && !excluded.some((attempt) => attempt.endpoint === candidate),
      );
    if (this.requestAttempts.length === 0) {
      return pickExcept([]) ?? drawEndpoint(endpoints);
    }
    // A second connection to a node that has not replied helps only if the first one is broken.
    return (
      pickExcept(this.requestAttempts) ??
      pickExcept(isDue ? [] : this.requestAttempts.filter((attempt) => !attempt.reply))
    );
  }

  private startAttempt(attempt: Attempt): void {
    const { counters } = this.transport;
    counters.attempts++;
    if (this.pendingAttempts.size > 0) {
      counters.hedges++;
    } else if (this.requestAttempts.length > 0) {
      counters.retries++;
    }
    this.attempts.push(attempt);
    this.requestAttempts.push(attempt);
    this.pendingAttempts.add(attempt);
    const promptLatency = PROMPT_REPLY_FACTOR * this.trafficClass.getEarlyDelay(0);
    void attempt.sendRequest(this.transport, promptLatency).then((completed) => {
      this.completedAttempts.push(completed);
      this.notifyWaiter();
    });
  }
}
