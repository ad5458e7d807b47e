// This directory mirrors the files client/watch*.go of the Go client, which explain the constants.

import { ShiftKVError } from "../errors.js";
import { decodeNetworkError, EVENT_STREAM_TYPE, PROBLEM_TYPE_PREFIX, type Reply } from "../reply.js";
import { createReadRequest, type Request, type Transport } from "../transport.js";
import { CLOCK_CHECK_INTERVAL_MS, type SuspensionClock } from "./clock.js";
import { EventParser, type ServerEvent } from "./event-parser.js";

export const MAX_PROOF_AGE_MS = 2900;
export const MAX_RECONNECTION_JITTER_MS = 1000;
const OPEN_TIMEOUT_MS = 5000;
const MIN_BYTES_PER_MS = 8;

export const createNoProofError = () =>
  new ShiftKVError("timeout", "no node has proved in time that the keys are current");

export function decodeEnd(data: string): ShiftKVError {
  const code = String(JSON.parse(data).problem ?? "stream-expired").replace(PROBLEM_TYPE_PREFIX, "");
  return new ShiftKVError(code, `the node has ended the stream: ${code}`);
}

/** One request for /v1/watch. It closes itself once neither proofs nor enough bytes have arrived. */
export class Stream {
  /** Not later than the arrival of the request at the node. */
  sentAt = 0;
  /** Counts the proofs that had expired when the next arrived. */
  lapseCount = 0;
  hasProof = false;
  /** Applies to `MIN_BYTES_PER_MS` until the first proof. */
  rateHalvingCount = 0;
  clusterId: string | undefined;
  hasTimedOut = false;
  private deadline: number;
  private jitter = 0;
  private timer: ReturnType<typeof setTimeout> | undefined;
  private reader: ReadableStreamDefaultReader<Uint8Array> | undefined;
  private events: ServerEvent[] = [];
  private readonly parser = new EventParser();
  private readonly controller = new AbortController();

  constructor(
    readonly node: string,
    private readonly clock: SuspensionClock,
  ) {
    this.deadline = clock.getTime() + OPEN_TIMEOUT_MS;
    this.checkDeadline();
  }

  /** Resolves to undefined once the first event begins. Otherwise it closes the stream, and resolves to the failure. */
  async open(transport: Transport, target: string, onAccept: () => void): Promise<Reply | undefined> {
    const failure = await this.waitForFirstEvent(transport, target, onAccept).catch(decodeNetworkError);
    if (!failure) {
      [this.deadline, this.jitter] = [
        this.clock.getTime() + MAX_PROOF_AGE_MS,
        Math.random() * MAX_RECONNECTION_JITTER_MS,
      ];
      return undefined;
    }
    this.close();
    const message = `no event within ${OPEN_TIMEOUT_MS} ms, because the node is unreachable or a proxy buffers the response`;
    return this.hasTimedOut ? { ...failure, error: new ShiftKVError("timeout", message) } : failure;
  }

  /** Returns at least one event. Rejects once the stream has ended. */
  async readEvents(): Promise<ServerEvent[]> {
    while (this.events.length === 0) {
      const size = (await this.readChunk()) * 2 ** (this.hasProof ? 0 : this.rateHalvingCount);
      this.extendDeadline(Math.min(this.deadline + size / MIN_BYTES_PER_MS, this.clock.getTime() + MAX_PROOF_AGE_MS));
    }
    return this.events.splice(0);
  }

  extendDeadline(deadline: number): void {
    this.deadline = Math.max(this.deadline, deadline);
  }

  close(): void {
    clearTimeout(this.timer);
    // With `redirect: "error"`, Node.js ignores the signal once a garbage collection has followed the response's headers.
    this.reader?.cancel().catch(() => {});
    this.controller.abort();
  }

  private async waitForFirstEvent(
    transport: Transport,
    target: string,
    onAccept: () => void,
  ): Promise<Reply | undefined> {
    const sendRequest = (request: Request) =>
      transport.sendRequest({ node: this.node, kind: "first" }, request, this.controller, () => {});
    // The time from `sentAt` to the node shortens every proof, and `fetch` does not reveal when its handshakes end. So
    // another request opens the connection. Node.js would close it after a HEAD.
    const probe = await sendRequest(createReadRequest("/livez"));
    if (probe.error?.code === "network-error" || probe.retryAfterMs > 0) {
      return probe;
    }
    // Node.js frees that connection only in an immediate callback, and would open another until then.
    const { setImmediate } = globalThis as { setImmediate?: (callback: () => void) => unknown };
    await new Promise<void>((resolve) => (setImmediate ? setImmediate(resolve) : resolve()));
    this.sentAt = this.clock.getTime();
    const reply = await sendRequest({ ...createReadRequest(target), headers: { Accept: EVENT_STREAM_TYPE } });
    if (!reply.stream) {
      return reply;
    }
    [this.reader, this.clusterId] = [reply.stream.getReader(), reply.clusterId];
    onAccept();
    while (!this.parser.hasStarted) {
      if (this.events[0]) {
        return { ...reply, error: decodeEnd(this.events[0].data) };
      }
      await this.readChunk();
    }
    return undefined;
  }

  /** Returns the size of the chunk. */
  private async readChunk(): Promise<number> {
    const chunk = this.controller.signal.aborted ? undefined : (await this.reader!.read().catch(() => {}))?.value;
    if (!chunk) {
      throw this.hasTimedOut ? createNoProofError() : new ShiftKVError("network-error", "the stream has ended");
    }
    this.events = this.events.concat(this.parser.parseChunk(chunk));
    return chunk.length;
  }

  private checkDeadline(): void {
    const remaining = this.deadline + this.jitter - this.clock.getTime();
    if ((this.hasTimedOut = remaining <= 0)) {
      this.close();
    } else {
      this.timer = setTimeout(() => this.checkDeadline(), Math.min(remaining, CLOCK_CHECK_INTERVAL_MS));
    }
  }
}
