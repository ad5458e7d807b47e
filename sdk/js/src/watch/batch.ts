import { decodeBatchResult, fitsInRequest, formatKeyQuery } from "../batch-encoding.js";
import { ShiftKVError } from "../errors.js";
import type { Transport } from "../transport.js";
import type { Item, Key } from "../types.js";
import type { SuspensionClock } from "./clock.js";
import { Connector } from "./connector.js";
import type { ServerEvent } from "./event-parser.js";
import { createNoProofError, decodeEnd, MAX_PROOF_AGE_MS, MAX_RECONNECTION_JITTER_MS, type Stream } from "./stream.js";

const MAX_CLOCK_DRIFT = 1e-4;
const STABLE_STREAM_AGE_MS = 5000;
const MAX_LAPSE_COUNT = 4;
const MAX_RATE_HALVING_COUNT = 3;
const MAX_RESUME_SIZE = 640;
const MAX_VERSION = 2n ** 64n - 1n;

/** The newest state of a key that any stream has delivered. */
export interface WatchedKey {
  readonly key: Key;
  readonly parameter: string;
  /** Outlasts a deletion, because a later value of the same cluster must exceed it. */
  version: bigint | undefined;
  clusterId: string | undefined;
  isAbsent: boolean;
}

export interface BatchOwner {
  readonly transport: Transport;
  readonly clock: SuspensionClock;
  onChange(key: WatchedKey, item: Item | undefined): void;
  onProof(): void;
}

export function fitsInBatch(keys: readonly WatchedKey[]): boolean {
  return fitsInRequest(
    keys.map(({ parameter }) => formatKeyQuery(parameter, MAX_VERSION)),
    MAX_RESUME_SIZE,
  );
}

/**
 * Follows the keys that fit into one request. It reads one stream at a time, and opens the next only after that has
 * ended. A node reads every key after the request has arrived, so no stream starts with an older state.
 */
export class Batch {
  private lastFailure = createNoProofError();
  /** The keys for which the stream must send a change before it can be current, with the error of any outdated one. */
  private readonly unconfirmed = new Map<WatchedKey, ShiftKVError | undefined>();
  private resume = "";
  private provenAge = 0;
  private isClosed = false;
  private readonly connector: Connector;

  constructor(
    private readonly owner: BatchOwner,
    readonly keys: readonly WatchedKey[],
    public currentUntil: number,
  ) {
    this.connector = new Connector(owner.transport, owner.clock, (error) => (this.lastFailure = error));
    void this.followKeys();
  }

  /** Explains why the batch is not current after `currentUntil`. */
  getCause(): ShiftKVError {
    return [...this.unconfirmed.values()].find(Boolean) ?? this.lastFailure;
  }

  close(): void {
    this.isClosed = true;
    this.connector.close();
  }

  private async followKeys(): Promise<void> {
    for (let delay = 0, rateHalvingCount = 0; !this.isClosed;) {
      const stream = await this.connector.openStream(this.formatTarget(), delay);
      stream.rateHalvingCount = rateHalvingCount;
      const cause = await this.readStream(stream).catch((error) =>
        error instanceof ShiftKVError ? error : new ShiftKVError("unexpected-response", String(error)),
      );
      rateHalvingCount = stream.hasProof ? 0 : Math.min(rateHalvingCount + 1, MAX_RATE_HALVING_COUNT);
      if (this.provenAge >= STABLE_STREAM_AGE_MS) {
        this.connector.resetBackoff();
      }
      this.connector.recordFailure(stream.node, cause);
      const wasRandomEnd = stream.hasTimedOut || cause.code === "stream-expired";
      delay = this.connector.drawReconnectionDelay() - (wasRandomEnd ? MAX_RECONNECTION_JITTER_MS : 0);
    }
  }

  private formatTarget(): string {
    const queries = this.keys.map(({ parameter, version, isAbsent }) =>
      formatKeyQuery(parameter, isAbsent ? 0n : version),
    );
    return `/v1/watch?${queries.join("&")}${this.resume && `&resume=${this.resume}`}`;
  }

  private async readStream(stream: Stream): Promise<never> {
    this.provenAge = 0;
    for (const key of this.isClosed ? [] : this.keys) {
      key.version = (key.clusterId ?? stream.clusterId) === stream.clusterId ? key.version : undefined;
      key.clusterId = stream.clusterId;
      if (key.version === undefined && !key.isAbsent) {
        this.unconfirmed.set(key, undefined);
      } else {
        this.unconfirmed.delete(key);
      }
    }
    for (;;) {
      for (const event of await stream.readEvents()) {
        if (this.isClosed || stream.clusterId !== this.owner.transport.cluster.id) {
          throw new ShiftKVError("wrong-cluster", `the client has left cluster ${stream.clusterId}`);
        }
        this.applyEvent(stream, event);
      }
    }
  }

  private applyEvent(stream: Stream, { name, data }: ServerEvent): void {
    if (name === "change") {
      this.applyChange(decodeBatchResult(JSON.parse(data)));
    } else if (name === "current" && this.unconfirmed.size === 0) {
      const { as_of_ms: age, resume } = JSON.parse(data);
      this.provenAge = typeof age === "number" ? age : -Infinity;
      this.resume = typeof resume === "string" && resume.length <= MAX_RESUME_SIZE ? encodeURIComponent(resume) : "";
      this.applyProof(stream, this.provenAge * (1 - MAX_CLOCK_DRIFT));
    } else if (name === "end") {
      throw decodeEnd(data);
    }
  }

  private applyProof(stream: Stream, provenAge: number): void {
    const now = this.owner.clock.getTime();
    stream.lapseCount += Number(stream.hasProof && now >= this.currentUntil);
    // A proof from the future shows that the node's clock has gained on this one, which affects every later proof too.
    [stream.sentAt, stream.hasProof] = [Math.min(stream.sentAt, now - provenAge), true];
    this.currentUntil = Math.max(this.currentUntil, stream.sentAt + provenAge + MAX_PROOF_AGE_MS);
    this.lastFailure = createNoProofError();
    stream.extendDeadline(this.currentUntil);
    this.owner.onProof();
    if (stream.lapseCount >= MAX_LAPSE_COUNT) {
      throw new ShiftKVError("stream-delayed", "the stream's proofs keep expiring before the next arrives");
    }
  }

  private applyChange({ parameter, status, code, item }: ReturnType<typeof decodeBatchResult>): void {
    const key = this.keys.find((key) => key.parameter === parameter);
    if (!key || (!item && code !== "not-found")) {
      throw new ShiftKVError("unexpected-response", `unexpected change with status ${status} for ${parameter}`);
    }
    const isRepeated = item ? !key.isAbsent && item.version === key.version : key.isAbsent;
    if (item && !isRepeated && item.version <= (key.version ?? 0n)) {
      const message = `a node has sent version ${item.version} for ${parameter}, which is not newer than the known version ${key.version}`;
      this.unconfirmed.set(key, new ShiftKVError("unexpected-response", message));
      return;
    }
    this.unconfirmed.delete(key);
    if (!isRepeated) {
      [key.version, key.isAbsent] = [item?.version ?? key.version, !item];
      this.owner.onChange(key, item);
    }
  }
}
