import { parseKnownVersions } from "../batch-encoding.js";
import { encodeKey, formatKeyParameter } from "../encoding.js";
import { ShiftKVError } from "../errors.js";
import type { Transport } from "../transport.js";
import type { Item, Key, KnownVersions, Update, WatchOptions, WatchStatus } from "../types.js";
import { Batch, fitsInBatch, type BatchOwner, type WatchedKey } from "./batch.js";
import { CLOCK_CHECK_INTERVAL_MS, SuspensionClock } from "./clock.js";
import { MAX_PROOF_AGE_MS } from "./stream.js";

/**
 * Follows a set of keys. `for await` yields an update whenever a key or the status has changed, and leaving that loop
 * closes the watch. A key's versions never decrease, and may be skipped: a slow consumer gets only the newest value.
 */
export class Watch<KeyType extends Key = Key> implements AsyncIterable<Update<KeyType>> {
  private batches: Batch[] = [];
  /** The changes that have not been yielded. Meanwhile, `yieldedUntil` limits the status. */
  private readonly pending = new Map<WatchedKey, Item | undefined>();
  private yieldedUntil = -Infinity;
  private yieldedStatus: WatchStatus | undefined;
  /** Set once `status` has contradicted `yieldedStatus`, so that the consumer also learns of the recovery. */
  private isUpdateDue = false;
  private isClosed = false;
  private isIterated = false;
  private wakeConsumer = () => {};
  private readonly clock = new SuspensionClock();
  private readonly startedAt = this.clock.getTime();
  private readonly owner: BatchOwner;
  private readonly signal: AbortSignal | undefined;

  /** Use `Client.watch`. */
  constructor(transport: Transport, keys: readonly KeyType[], options: WatchOptions) {
    this.owner = {
      transport,
      clock: this.clock,
      onChange: (key, item) => this.addChange(key, item),
      onProof: () => this.wakeConsumer(),
    };
    this.setKeys(keys, options);
    transport.closeListeners.add(this.close);
    this.signal = options.signal;
    this.signal?.addEventListener("abort", this.close);
    if (this.signal?.aborted) {
      this.close();
    }
  }

  /** The status, at this instant, of the changes that have been yielded. A slow consumer becomes `disconnected`. */
  get status(): WatchStatus {
    if (this.clock.getTime() < this.getYieldedUntil() && !this.isClosed) {
      return "current";
    }
    this.isUpdateDue = this.yieldedStatus === "current";
    return "disconnected";
  }

  /**
   * Replaces the set of keys. `knownVersions` applies to the added ones, and the status is `disconnected` until their
   * state has arrived. No later update has a removed key. After an error, the set is unchanged.
   */
  setKeys(keys: readonly KeyType[], options: KnownVersions = {}): void {
    const { isClosed, cluster } = this.owner.transport;
    if (isClosed || this.isClosed) {
      throw new ShiftKVError("closed", "the client or the watch is closed");
    }
    const versions = parseKnownVersions(keys, options);
    const added = new Map<string, WatchedKey>();
    keys.forEach((key, index) => {
      const parameter = formatKeyParameter(encodeKey(key));
      const watched = { key, parameter, version: versions[index], clusterId: cluster.id, isAbsent: false };
      added.set(parameter, added.get(parameter) ?? watched);
    });
    this.pending.forEach((_, key) => added.has(key.parameter) || this.pending.delete(key));
    const keyLists = this.batches.map((batch) => batch.keys.filter((key) => added.delete(key.parameter)));
    let index = 0;
    for (const key of added.values()) {
      while (!fitsInBatch([...(keyLists[index] ?? []), key])) {
        index++;
      }
      (keyLists[index] ??= []).push(key);
    }
    this.batches = keyLists.flatMap((keys, index) => this.replaceBatch(this.batches[index], keys));
    this.wakeConsumer();
  }

  /** Ends the requests and the iteration. */
  readonly close = (): void => {
    this.isClosed = true;
    this.batches.forEach((batch) => batch.close());
    this.owner.transport.closeListeners.delete(this.close);
    this.signal?.removeEventListener("abort", this.close);
    this.wakeConsumer();
  };

  /** The first update waits up to 3 s for `current`. */
  async *[Symbol.asyncIterator](): AsyncGenerator<Update<KeyType>, void> {
    if (this.isIterated) {
      throw new TypeError("a watch can have only one consumer");
    }
    this.isIterated = true;
    try {
      while (!this.isClosed) {
        const updateOrDelay = this.takeUpdate();
        if (typeof updateOrDelay === "object") {
          yield updateOrDelay;
          continue;
        }
        let timer;
        await new Promise<void>((resolve) => (timer = setTimeout((this.wakeConsumer = resolve), updateOrDelay)));
        clearTimeout(timer);
      }
    } finally {
      this.close();
    }
  }

  /** A batch whose keys are unchanged keeps its stream, and one without added keys keeps its proof. */
  private replaceBatch(previous: Batch | undefined, keys: WatchedKey[]): Batch[] {
    const isSubset = previous && keys.every((key) => previous.keys.includes(key));
    if (isSubset && keys.length === previous.keys.length) {
      return [previous];
    }
    previous?.close();
    return keys.length > 0 ? [new Batch(this.owner, keys, isSubset ? previous.currentUntil : -Infinity)] : [];
  }

  private addChange(key: WatchedKey, item: Item | undefined): void {
    // An earlier proof may be from before `key` was added, and a later one includes `item`.
    this.yieldedUntil = this.getYieldedUntil();
    this.pending.set(key, item);
    this.wakeConsumer();
  }

  /** Returns the time until which the changes that have been yielded are current. */
  private getYieldedUntil(): number {
    return Math.min(this.getCurrentUntil(), this.pending.size > 0 ? this.yieldedUntil : Infinity);
  }

  private getCurrentUntil(): number {
    return this.batches.reduce((until, batch) => Math.min(until, batch.currentUntil), Infinity);
  }

  /** Returns an update, or else the delay after which there may be one. */
  private takeUpdate(): Update<KeyType> | number {
    const [now, until] = [this.clock.getTime(), this.getCurrentUntil()];
    const status = now < until ? "current" : "disconnected";
    const startDelay = status === "disconnected" && !this.yieldedStatus ? this.startedAt + MAX_PROOF_AGE_MS - now : 0;
    if (startDelay > 0) {
      return Math.min(startDelay, CLOCK_CHECK_INTERVAL_MS);
    }
    if (status === this.yieldedStatus && this.pending.size === 0 && !this.isUpdateDue) {
      return Math.min(now < until ? until - now : Infinity, CLOCK_CHECK_INTERVAL_MS);
    }
    const changes = Array.from(this.pending, ([{ key }, item]) => ({ key: key as KeyType, item }));
    this.pending.clear();
    [this.yieldedStatus, this.isUpdateDue] = [status, false];
    const cause = this.batches.find((batch) => batch.currentUntil <= now)?.getCause();
    return { changes, status, ...(cause && { cause }) };
  }
}
