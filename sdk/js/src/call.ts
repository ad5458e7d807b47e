import { Attempt, type CompletedAttempt } from "./attempt.js";
import { createRequestId } from "./binding.js";
import { ShiftKVError } from "./errors.js";
import { CallPolicy, SPARE_DELAY_MS } from "./hedging/call-policy.js";
import { Downloads, MIN_DOWNLOAD_SIZE } from "./hedging/downloads.js";
import { isPending, type PlannedAttempt } from "./hedging/planned-attempt.js";
import type { TrafficClass } from "./hedging/traffic-class.js";
import { MIN_UPLOAD_SIZE, recordProbeAnswer } from "./hedging/uploads.js";
import { measureRoundTrip, startProbe } from "./probe.js";
import { getReplyError, isRejection, isShardFull, type Reply } from "./reply.js";
import type { Request, Transport } from "./transport.js";
import type { CallOptions } from "./types.js";

export const DEFAULT_TIMEOUT_MS = { read: 5000, write: 15_000 };
/**
 * How long an attempt may outlive its call. An abort closes an HTTP/1.1 connection, so a slow node gets time to
 * reply. An unresponsive node must not occupy the browser's six connections to it, or keep a Node.js process running.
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
  private readonly trafficClass: TrafficClass;
  readonly downloads = new Downloads();
  private readonly probes: Attempt[] = [];
  private readonly spareTimer: ReturnType<typeof setTimeout> | undefined;
  private resumeWaiter: (() => void) | undefined;
  private readonly notifyWaiter = () => this.resumeWaiter?.();

  private policy: CallPolicy | undefined;

  constructor(
    private readonly transport: Transport,
    /** What the next attempt sends. */
    public request: Request,
    { timeoutMs = DEFAULT_TIMEOUT_MS[request.kind], signal }: CallOptions,
  ) {
    if (!Number.isFinite(timeoutMs) || timeoutMs <= 0) {
      throw new RangeError(`timeoutMs is ${timeoutMs}, and must be a positive finite number`);
    }
    this.deadline = performance.now() + timeoutMs;
    this.signal = signal;
    signal?.addEventListener("abort", this.notifyWaiter);
    transport.closeListeners.add(this.notifyWaiter);
    transport.recordCall(request);
    this.trafficClass = transport.trafficClasses[request.kind];
    this.replaceRequest(request);
    // A browser's reader is usually new, and its first node may be blocked. A server process soon has connections.
    if ("location" in globalThis && transport.counters.attempts === 0) {
      this.spareTimer = setTimeout(() => void this.openSpare(), SPARE_DELAY_MS);
    }
  }

  /** Restarts the schedule for `request`. Replies to earlier requests still arrive. */
  replaceRequest(request: Request | undefined): void {
    this.policy?.finish(performance.now());
    this.request = request ?? this.request;
    this.policy =
      request &&
      new CallPolicy(
        this.transport.selector,
        this.trafficClass,
        request.body?.length ?? 0,
        performance.now(),
        this.notifyWaiter,
      );
  }

  stop(): void {
    this.replaceRequest(undefined);
    clearTimeout(this.spareTimer);
    this.signal?.removeEventListener("abort", this.notifyWaiter);
    this.transport.closeListeners.delete(this.notifyWaiter);
    [...this.pendingAttempts, ...this.probes].forEach((attempt) => attempt.scheduleAbort(LOSING_ATTEMPT_TIMEOUT_MS));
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
      this.policy?.reviewDownloads(this.downloads, this.deadline, now);
      for (let plan; (plan = this.policy?.startAttempt(now));) {
        plan.requestId = createRequestId(this.request.headers);
        this.startAttempt(new Attempt(plan, this.request));
      }
      this.reviewUploads(now);
      if (this.attempts[0] && (this.attempts[0].request.body?.length ?? 0) < MIN_UPLOAD_SIZE) {
        this.attempts[0].isReplaced = this.pendingAttempts.size > 1;
      }
      const resumeAt = Math.min(until, this.policy?.getWakeTime(now) ?? now + LOSING_ATTEMPT_TIMEOUT_MS);
      const timer = setTimeout(this.notifyWaiter, Math.ceil(resumeAt - now));
      await new Promise<void>((resolve) => (this.resumeWaiter = resolve));
      clearTimeout(timer);
    }
  }

  recordAnswer({ plan }: CompletedAttempt): void {
    this.pendingAttempts.forEach((attempt) => (attempt.hasLost = true));
    if (this.policy?.attempts.includes(plan)) {
      this.policy.recordAnswer(plan, performance.now());
      const probedNode = this.transport.selector.startZoneProbe(this.trafficClass, performance.now());
      if (probedNode) {
        void measureRoundTrip(this.transport, probedNode);
      }
    }
  }

  recordFailure(failure: CompletedAttempt): void {
    // The policy has counted an attempt that it aborted. A discarded one must not cause a retry.
    if (!isPending(failure.plan) || failure.isDiscarded) {
      return;
    }
    // An explanation from a node is more useful to the caller than a later network error.
    if (!this.lastFailure?.reply.isProblem || failure.reply.isProblem) {
      this.lastFailure = failure;
    }
    const [{ plan, reply }, now] = [failure, performance.now()];
    if (!this.policy?.attempts.includes(plan)) {
      return;
    }
    if (reply.error?.code === "hedge-declined") {
      this.policy.recordDecline(plan, now);
    } else if (isShardFull(reply)) {
      // This Retry-After applies to the write, and not to the node.
      this.policy.recordError(plan, now, reply.shard ?? 0);
      this.policy.restartRound(now + reply.retryAfterMs);
    } else if (reply.isClusterOverloaded) {
      this.policy.recordClusterOverload(plan, now, reply.retryAfterMs);
    } else if (reply.isOverloadAlert && this.request.kind === "read") {
      this.policy.recordOverloadAlert(plan, now);
    } else if (reply.status === 0 && reply.retryAfterMs === 0) {
      this.policy.recordConnectionFailure(plan, now);
    } else if (reply.retryAfterMs > 0) {
      this.policy.recordRefusal(plan, now, reply.retryAfterMs);
    } else {
      this.policy.recordError(plan, now, reply.shard ?? 0);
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
    if (this.policy?.attempts.length === 0) {
      const reason = "the client withholds reads after timeouts or an overload of the cluster";
      return new ShiftKVError("timeout", `${message}; ${reason}`);
    }
    if (!this.lastFailure) {
      return new ShiftKVError("timeout", message);
    }
    const { plan, reply } = this.lastFailure;
    const cause = getReplyError(reply);
    return new ShiftKVError("timeout", `${message}; last failure, from ${plan.node}: ${cause.message}`, { cause });
  }

  /** Keeps duplicates of a large response from sharing a slow link. */
  private recordProgress(attempt: Attempt, size: number, totalSize: number | undefined): void {
    if (size < MIN_DOWNLOAD_SIZE || size === totalSize || !isPending(attempt.plan)) {
      return;
    }
    const now = performance.now();
    const { isKept, hasNewRate } = this.downloads.recordProgress(attempt, size, totalSize, now);
    if (!isKept) {
      if (this.policy?.attempts.includes(attempt.plan)) {
        this.policy.recordAbort(attempt.plan, now);
      }
      attempt.abortRequest();
    }
    if (hasNewRate) {
      this.notifyWaiter();
    }
  }

  /** Keeps duplicates of a large body from sharing a slow link. */
  private reviewUploads(now: number): void {
    const { probed = [], aborted = [] } = this.policy?.reviewUploads(now) ?? {};
    probed.forEach((plan) => void this.probeUpload(plan));
    this.attempts.filter(({ plan }) => aborted.includes(plan)).forEach((attempt) => attempt.abortRequest());
  }

  /** The probe ends soon after the call. */
  private sendProbe(node: string, query?: string): Promise<Reply> {
    const { probe, reply } = startProbe(this.transport, node, query);
    this.probes.push(probe);
    return reply;
  }

  private async probeUpload(plan: PlannedAttempt): Promise<void> {
    const { status, receivedSize = 0 } = await this.sendProbe(plan.node, `?upload=${plan.requestId}`);
    if (status === 200) {
      recordProbeAnswer(plan, receivedSize, performance.now());
    }
  }

  private async openSpare(): Promise<void> {
    const node = this.policy?.openSpare(performance.now());
    if (node && (await this.sendProbe(node)).status === 200) {
      this.transport.selector.recordSpare(node);
    }
  }

  private startAttempt(attempt: Attempt): void {
    const { counters } = this.transport;
    counters.attempts++;
    if (this.pendingAttempts.size > 0) {
      counters.hedges++;
    } else if (attempt.plan !== this.policy?.attempts[0]) {
      counters.retries++;
    }
    this.attempts.push(attempt);
    this.pendingAttempts.add(attempt);
    void attempt
      .sendRequest(this.transport, (size, totalSize) => this.recordProgress(attempt, size, totalSize))
      .then((completed) => {
        const { plan, reply } = completed;
        this.downloads.recordEnd(attempt);
        if (!this.policy && (!reply.error || isRejection(reply))) {
          this.transport.selector.recordLateAnswer(plan.node, this.trafficClass, plan.startedAt, performance.now());
        } else if (!this.policy && reply.status !== 0) {
          this.transport.selector.recordLateContact(plan.node, this.trafficClass, performance.now());
        }
        this.completedAttempts.push(completed);
        this.notifyWaiter();
      });
  }
}
