const MAX_ZONE_COUNT = 16;
const NEAR_SHARE_DIVISOR = 4;
const NEAR_MARGIN_MS = 10;
const MAX_LOSS_COUNT = 3;
const PROBE_INTERVAL_MS = 300_000;
const RETRY_INTERVAL_MS = 10_000;

export interface Zone {
  readonly nodes: readonly string[];
  /** Nodes that were drawn at random and have not been late since. First attempts share the first ones. */
  readonly preferred: string[];
  /** The lesser of the last two samples, because a retransmission may have delayed one. Zero before the first. */
  roundTrip: number;
  lastSample?: number;
  nextProbeAt: number;
  lossCount: number;
}

const isDown = (zone: Zone) => zone.lossCount >= MAX_LOSS_COUNT;

/** First attempts go to the near zones, and every repeat to the zone that its call has tried least. */
export class Zones {
  readonly all: Zone[];
  private readonly zonesByNode = new Map<string, Zone>();
  private near: Zone[];

  constructor(
    nodes: readonly string[],
    nodesByZone: readonly (readonly string[])[],
    /** From 0 to 1. It keeps a small client in one of the near zones. */
    private readonly offset: number,
  ) {
    const partition = nodesByZone.length === 0 || nodesByZone.length > MAX_ZONE_COUNT ? [nodes] : nodesByZone;
    this.near = this.all = partition.map((nodes) => ({
      nodes,
      preferred: [],
      roundTrip: 0,
      nextProbeAt: 0,
      lossCount: 0,
    }));
    this.all.forEach((zone) => zone.nodes.forEach((node) => this.zonesByNode.set(node, zone)));
  }

  /** Returns undefined for a node that has left the list. */
  findZone(node: string): Zone | undefined {
    return this.zonesByNode.get(node);
  }

  /** Returns a zone whose probe is due. */
  startProbe(now: number): Zone | undefined {
    const probed = this.all.length > 1 ? this.all.find(({ nextProbeAt }) => now >= nextProbeAt) : undefined;
    return probed && Object.assign(probed, { nextProbeAt: now + RETRY_INTERVAL_MS });
  }

  recordRoundTrip(node: string, roundTrip: number, now: number): void {
    const probed = this.findZone(node);
    if (probed) {
      const sample = Math.max(roundTrip, 1);
      const interval =
        probed.lastSample === undefined && sample > NEAR_MARGIN_MS ? RETRY_INTERVAL_MS : PROBE_INTERVAL_MS;
      [probed.roundTrip, probed.lastSample] = [Math.min(sample, probed.lastSample ?? sample), sample];
      [probed.nextProbeAt, probed.lossCount] = [now + interval, 0];
      this.updateNearZones();
    }
  }

  recordLoss(node: string, now: number): void {
    const lost = this.findZone(node);
    if (lost && ++lost.lossCount === MAX_LOSS_COUNT) {
      lost.nextProbeAt = Math.min(lost.nextProbeAt, now + RETRY_INTERVAL_MS);
      this.updateNearZones();
    }
  }

  recordAnswer(node: string): void {
    const answering = this.findZone(node);
    if (answering?.lossCount) {
      answering.lossCount = 0;
      this.updateNearZones();
    }
  }

  /** Returns the zone of one of `width` fixed positions among the near nodes, and that zone's share of `width`. */
  selectNearZone(width: number, drawIndex: (count: number) => number): [Zone, number] {
    if (this.all.length === 1) {
      return [this.all[0]!, width];
    }
    const nodeCount = this.near.reduce((count, { nodes }) => count + nodes.length, 0);
    let position = Math.floor(((drawIndex(width) + this.offset) / width) * nodeCount);
    const zone = this.near.find(({ nodes }) => (position -= nodes.length) < 0) ?? this.near.at(-1)!;
    return [zone, Math.ceil((width * zone.nodes.length) / nodeCount)];
  }

  /** Orders the zones by their number of `triedNodes`, and then by distance. */
  rankZones(triedNodes: readonly string[]): Zone[] {
    const getRank = (zone: Zone) =>
      (isDown(zone) ? MAX_LOSS_COUNT : 0) + triedNodes.filter((node) => this.findZone(node) === zone).length;
    const index = Math.floor(this.offset * this.all.length);
    return [...this.all.slice(index), ...this.all.slice(0, index)].sort(
      (first, second) => getRank(first) - getRank(second) || first.roundTrip - second.roundTrip,
    );
  }

  /** Leaves at least one zone near. One that is not measured yet is near. */
  private updateNearZones(): void {
    const available = this.all.every(isDown) ? this.all : this.all.filter((zone) => !isDown(zone));
    let nodeCount = 0;
    const farthest = available
      .filter(({ roundTrip }) => roundTrip > 0)
      .sort((first, second) => first.roundTrip - second.roundTrip)
      .find(({ nodes }) => (nodeCount += nodes.length) * NEAR_SHARE_DIVISOR >= this.zonesByNode.size);
    this.near = available.filter(({ roundTrip }) => !farthest || roundTrip <= farthest.roundTrip + NEAR_MARGIN_MS);
  }
}
