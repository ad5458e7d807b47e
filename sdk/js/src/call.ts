import { Attempt, type CompletedAttempt } from "./attempt.js";
import { createRequestId } from "./binding.js";
import { DownloadProgress, LINK_PROBE_INTERVAL_MS, MAX_DUPLICATE_SIZE, type Download } from "./download.js";
import { ShiftKVError } from "./errors.js";
import { CallPolicy, MIN_UPLOAD_SIZE, PROBE_TIMEOUT_MS, type PlannedAttempt } from "./hedging/call-policy.js";
import type { TrafficClass } from "./hedging/traffic-class.js";
import { getReplyError, isRejection, isShardFull, type Reply } from "./reply.js";
import { createReadRequest, type Request, type Transport } from "./transport.js";
import type { CallOptions } from "./types.js";

const DEFAULT_TIMEOUT_MS = { read: 5000, write: 15_000 };
/** A response is large from this many bytes on, which the body in its first full packet exceeds. */
const LARGE_RESPONSE_SIZE = 800;
/** A download causes a probe after this long. */
const LINK_PROBE_DELAY_MS = 600;
const FULL_PACKET_SIZE = 1400;
/** Up to this much of the time before a download counts as distance, which delays the probe too. */
const MAX_DISTANCE_DELAY_MS = 300;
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
  readonly download = new DownloadProgress();
  private readonly downloads = new Map<Attempt, Download>();
  private readonly probes: Attempt[] = [];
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
      for (let plan; (plan = this.policy?.startAttempt(now));) {
        plan.requestId = createRequestId();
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
      this.transport.linkSample = this.download.getLinkSample() ?? this.transport.linkSample;
    }
  }

  recordFailure(failure: CompletedAttempt): void {
    // `reviewUploads` has counted an attempt that it aborted. A discarded one must not cause a retry.
    if (failure.plan.isFailed || failure.isDiscarded) {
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
      this.policy.recordFailure(plan, now, 0);
      this.policy.restartRound(now + reply.retryAfterMs);
    } else if (reply.isClusterOverloaded) {
      this.policy.recordClusterOverload(plan, now, reply.retryAfterMs);
    } else if (reply.isOverloadAlert && this.request.kind === "read") {
      this.policy.recordOverloadAlert(plan, now);
    } else if (reply.status === 0 && reply.retryAfterMs === 0) {
      this.policy.recordConnectionFailure(plan, now);
    } else {
      this.policy.recordFailure(plan, now, reply.retryAfterMs);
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
    if (this.policy?.attempts.length === 0 && this.trafficClass.throttle.isActive(performance.now())) {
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
  private recordProgress(attempt: Attempt, size: number): void {
    if (size < LARGE_RESPONSE_SIZE) {
      return;
    }
    const now = performance.now();
    const { number = this.downloads.size + 1, startedAt = now } = this.downloads.get(attempt) ?? {};
    const received = { number, size, requestedAt: attempt.plan.startedAt, startedAt, receivedAt: now };
    this.downloads.set(attempt, received);
    if (!this.download.recordProgress(received)) {
      attempt.abortRequest();
    } else if (this.policy && now - startedAt >= LINK_PROBE_DELAY_MS) {
      this.reviewLink(attempt.plan.node, received);
    }
    // A probe also passes a full link with fair queuing, so the hedge that it allows starts a round after this packet.
    this.policy?.restartRound(this.download.getLastProgress(this.transport.linkSample));
  }

  private reviewLink(slowNode: string, { size, requestedAt, startedAt, receivedAt: now }: Download): void {
    if (size > MAX_DUPLICATE_SIZE || now < this.transport.nextLinkProbeAt) {
      return;
    }
    this.transport.nextLinkProbeAt = now + LINK_PROBE_INTERVAL_MS;
    const packetDuration = ((now - startedAt) * FULL_PACKET_SIZE) / size;
    const distanceDelay = Math.min(Math.max(startedAt - requestedAt - packetDuration, 0), MAX_DISTANCE_DELAY_MS);
    void this.probeLink(slowNode, now + distanceDelay + packetDuration / 2);
  }

  /**
   * A duplicate of a response of up to MAX_DUPLICATE_SIZE bytes would fill a slow link before it can be compared. A
   * probe of another node comes first: on a full link, its response waits behind the download's packets.
   */
  private async probeLink(slowNode: string, deadline: number): Promise<void> {
    const node = this.transport.selector.drawNode(performance.now(), (node) => node !== slowNode) ?? slowNode;
    const { status } = await this.sendProbe(node, "/livez");
    if (status === 200 && performance.now() < deadline) {
      this.download.recordIdleLink();
    }
  }

  /** Keeps duplicates of a large body from sharing a slow link. */
  private reviewUploads(now: number): void {
    const { probed = [], aborted = [] } = this.policy?.reviewUploads(now) ?? {};
    probed.forEach((plan) => void this.probeNode(plan));
    this.attempts.filter(({ plan }) => aborted.includes(plan)).forEach((attempt) => attempt.abortRequest());
  }

  private async sendProbe(node: string, target: string): Promise<Reply> {
    const probe = new Attempt({ node, kind: "first", startedAt: performance.now() }, createReadRequest(target, "HEAD"));
    const completion = probe.sendRequest(this.transport, () => {});
    probe.scheduleAbort(PROBE_TIMEOUT_MS);
    this.probes.push(probe);
    return (await completion).reply;
  }

  private async probeNode(plan: PlannedAttempt): Promise<void> {
    const { status, receivedSize = 0 } = await this.sendProbe(plan.node, `/livez?upload=${plan.requestId}`);
    if (status === 200) {
      plan.receivedSize = Math.max(plan.receivedSize ?? 0, receivedSize);
      plan.responsiveUntil = performance.now() + PROBE_TIMEOUT_MS;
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
      .sendRequest(this.transport, (size) => this.recordProgress(attempt, size))
      .then((completed) => {
        const { plan, reply } = completed;
        if (!this.policy && (!reply.error || isRejection(reply))) {
          this.transport.selector.recordLateAnswer(
            plan.node,
            this.trafficClass.getHedgeDelay(),
            plan.startedAt,
            performance.now(),
          );
        }
        this.completedAttempts.push(completed);
        this.notifyWaiter();
      });
  }
}
