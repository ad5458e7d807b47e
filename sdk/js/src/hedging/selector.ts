// This directory mirrors the Go package internal/protocol/hedging, which explains and measures each rule. Both must
// pass its testdata/traces.txt. All times are values of performance.now(), and all durations are milliseconds.

import { REPLIES_PER_LOSS, Suspicion } from "./suspicion.js";
import type { TrafficClass } from "./traffic-class.js";
import { Zones, type Zone } from "./zones.js";

const CALL_RATE_PER_NODE = 5;
const BODY_SIZE_PER_CALL = 32 << 10;
const RATE_WINDOW_MS = 3000;
const SPARE_NODE_COUNT = 3;
const MAX_DRAW_COUNT = 8;
const PROMPT_FACTOR = 4;

type NodeFilter = (node: string) => boolean;

/** Chooses the nodes of one client. */
export class Selector {
  /** The number of nodes that first attempts share. */
  width = 1;
  zones: Zones;
  private callCount = 0;
  private lastCallAt = 0;
  private answerCount = 0;
  private hasOpenedSpare = false;
  private readonly zoneOffset: number;
  private readonly suspicion = new Suspicion();
  private readonly drawIndex = (count: number) => Math.floor(this.drawFraction() * count);

  constructor(
    public nodes: readonly string[],
    nodesByZone: readonly (readonly string[])[],
    private readonly drawFraction: () => number,
  ) {
    this.zoneOffset = drawFraction();
    this.zones = new Zones(nodes, nodesByZone, this.zoneOffset);
  }

  /** `nodesByZone` is empty, or partitions `nodes`. */
  setNodes(nodes: readonly string[], nodesByZone: readonly (readonly string[])[]): void {
    const preferred = this.zones.all.flatMap((zone) => zone.preferred);
    [this.nodes, this.zones] = [nodes, new Zones(nodes, nodesByZone, this.zoneOffset)];
    preferred.forEach((node) => this.recordSpare(node));
  }

  recordCall(now: number, bodySize: number): void {
    this.callCount =
      this.callCount * Math.exp((this.lastCallAt - now) / RATE_WINDOW_MS) + 1 + bodySize / BODY_SIZE_PER_CALL;
    this.lastCallAt = now;
    this.width = 1 + Math.floor((1000 * this.callCount) / RATE_WINDOW_MS / CALL_RATE_PER_NODE);
  }

  selectFirstNode(now: number): string {
    return this.selectFromZone(...this.zones.selectNearZone(this.width, this.drawIndex), now, () => true)!;
  }

  /** Returns a node for a call that has asked `triedNodes`. */
  selectNextNode(now: number, triedNodes: readonly string[], isEligible: NodeFilter): string | undefined {
    let node: string | undefined;
    this.zones.rankZones(triedNodes).some((zone) => (node = this.selectFromZone(zone, this.width, now, isEligible)));
    return node;
  }

  /** Returns another node than `firstNode`, once for each client, and only before its first answer. */
  drawSpare(now: number, firstNode: string): string | undefined {
    if (this.hasOpenedSpare || this.answerCount > 0) {
      return undefined;
    }
    this.hasOpenedSpare = true;
    return this.drawFromNodes(this.zones.rankZones([firstNode])[0]!.nodes, now, (node) => node !== firstNode);
  }

  /** Follows an answered call. The owner times the second of two probes of the node, for `zones.recordRoundTrip`. */
  startZoneProbe({ throttle }: TrafficClass, now: number): string | undefined {
    const zone = this.answerCount >= 2 && !throttle.isActive(now) && this.zones.startProbe(now);
    return zone ? this.selectFromZone(zone, 1, now, () => true) : undefined;
  }

  /** Keeps `node` for later attempts, unless its zone has enough. */
  recordSpare(node: string): void {
    const preferred = this.zones.findZone(node)?.preferred;
    if (preferred && preferred.length < this.width + SPARE_NODE_COUNT && !preferred.includes(node)) {
      preferred.push(node);
    }
  }

  /** Puts a node that has won a call ahead of the call's other nodes, which may be blocked. */
  preferWinner(node: string, now: number): void {
    const preferred = this.zones.findZone(node)?.preferred;
    if (preferred && !this.suspicion.isSuspected(node, now)) {
      this.removePreferred(node);
      if (preferred.length >= this.width + SPARE_NODE_COUNT) {
        preferred.pop();
      }
      preferred.unshift(node);
    }
  }

  removePreferred(node: string): void {
    const preferred = this.zones.findZone(node)?.preferred ?? [];
    const index = preferred.indexOf(node);
    if (index >= 0) {
      preferred.splice(index, 1);
    }
  }

  recordLoss(node: string, sentAt: number): void {
    this.suspicion.recordLoss(node, sentAt, this.nodes.length);
    this.removePreferred(node);
    this.zones.recordLoss(node, sentAt);
  }

  /** Keeps `node` as the last spare, unless it keeps refusing for its own sake. A new node would cost a handshake. */
  recordRefusal(node: string, sentAt: number, isClusterOverloaded: boolean): void {
    const isKept = isClusterOverloaded || !this.suspicion.isConfirmed(node, sentAt);
    this.recordLoss(node, sentAt);
    if (isKept && (this.zones.findZone(node)?.preferred.length ?? 0) <= SPARE_NODE_COUNT) {
      this.recordSpare(node);
    }
  }

  recordAnswer(node: string, now: number): void {
    this.answerCount++;
    this.suspicion.recordReply(node);
    this.zones.recordAnswer(node);
    if (!this.suspicion.isSuspected(node, now)) {
      this.recordSpare(node);
    }
  }

  /** Applies to a prompt answer, which shows that the read was slow, and not the node. Returns false for any other. */
  cancelLoss(node: string, trafficClass: TrafficClass, latency: number, now: number): boolean {
    const isPrompt = latency < PROMPT_FACTOR * trafficClass.getHedgeDelay();
    for (let count = 0; isPrompt && count < REPLIES_PER_LOSS; count++) {
      this.recordAnswer(node, now);
    }
    return isPrompt;
  }

  /** Counts an answer that arrives after its call has ended. */
  recordLateAnswer(node: string, trafficClass: TrafficClass, sentAt: number, now: number): void {
    this.cancelLoss(node, trafficClass, now - sentAt, now);
    this.recordLateContact(node, trafficClass, now);
  }

  /** Counts any other late response. The client keeps its connection, unless `node` is often late and others answer. */
  recordLateContact(node: string, trafficClass: TrafficClass, now: number): void {
    trafficClass.throttle.lastContactAt = now;
    if (trafficClass.hasUnansweredCall || !this.suspicion.isConfirmed(node, now)) {
      this.recordSpare(node);
    }
  }

  private selectFromZone({ nodes, preferred }: Zone, width: number, now: number, isEligible: NodeFilter) {
    const index = this.drawIndex(width);
    const kept = index < preferred.length ? findFromIndex(preferred, index, isEligible) : undefined;
    const node = kept ?? this.drawFromNodes(nodes, now, isEligible);
    if (node && !kept) {
      this.recordSpare(node);
    }
    return node;
  }

  private drawFromNodes(nodes: readonly string[], now: number, isEligible: NodeFilter): string | undefined {
    for (let drawCount = 0; drawCount < MAX_DRAW_COUNT; drawCount++) {
      const node = nodes[this.drawIndex(nodes.length)]!;
      if (isEligible(node) && !this.suspicion.isSuspected(node, now)) {
        return node;
      }
    }
    return findFromIndex(nodes, this.drawIndex(nodes.length), isEligible);
  }
}

function findFromIndex(nodes: readonly string[], index: number, isEligible: NodeFilter): string | undefined {
  const getNode = (offset: number) => nodes[(index + offset) % nodes.length]!;
  const foundOffset = nodes.findIndex((_, offset) => isEligible(getNode(offset)));
  return foundOffset < 0 ? undefined : getNode(foundOffset);
}
