// The Go package internal/protocol/hedging describes the traces, and runs them with an equal driver.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { join } from "node:path";
import { test } from "node:test";
import { CallPolicy } from "#hedging/call-policy.js";
import { Downloads } from "#hedging/downloads.js";
import { isPending, type PlannedAttempt } from "#hedging/planned-attempt.js";
import { Selector } from "#hedging/selector.js";
import { READ_SCHEDULE, TrafficClass, WRITE_SCHEDULE } from "#hedging/traffic-class.js";
import { recordProbeAnswer } from "#hedging/uploads.js";
import { packageDirectory } from "./support/programs.js";

const PACKET_SIZE = 1400;

interface TraceResponse {
  kind: string;
  delay: number;
  argument: number;
}

class TraceRun {
  now = 0;
  readonly events: { at: number; run: () => void }[] = [];
  readonly responses: TraceResponse[] = [];
  readonly results: string[] = [];
  readonly selector: Selector;
  readonly trafficClass: TrafficClass;

  constructor(
    className: string,
    nodeCount: number,
    readonly zoneCount: number,
  ) {
    let state = 0;
    const drawFraction = () => (state = (state * 1664525 + 1013904223) % 2 ** 32) / 2 ** 32;
    const nodes = Array.from({ length: nodeCount }, (_, index) => `n${String(index).padStart(2, "0")}`);
    const zones = Array.from({ length: zoneCount }, (_, zone) =>
      nodes.filter((_, index) => index % zoneCount === zone),
    );
    this.selector = new Selector(nodes, zones, drawFraction);
    this.trafficClass = new TrafficClass(className === "write" ? WRITE_SCHEDULE : READ_SCHEDULE, 0, drawFraction);
  }

  /** Keeps the events of one time in their order. */
  scheduleEvent(at: number, run: () => void): void {
    this.events.splice(this.events.filter((other) => other.at <= at).length, 0, { at, run });
  }
}

class TraceCall {
  private readonly policy: CallPolicy;
  private readonly downloads = new Downloads();
  private readonly sentResponses = new Map<PlannedAttempt, TraceResponse>();
  private readonly createdAt: number;
  private readonly deadline: number;
  private readonly index: number;
  private timerCount = 0;
  private isFinished = false;

  constructor(
    private readonly run: TraceRun,
    timeout: number,
    bodySize: number,
    private readonly lateness: number,
  ) {
    [this.createdAt, this.deadline] = [run.now, run.now + timeout];
    this.index = run.results.push(`\n> at ${run.now}:`) - 1;
    this.policy = new CallPolicy(run.selector, run.trafficClass, bodySize, run.now, () => this.scheduleWake(run.now));
  }

  wakeCall(): void {
    const { now } = this.run;
    if (!this.isFinished && now >= this.deadline) {
      this.finishCall("timeout");
    }
    if (this.isFinished) {
      return;
    }
    this.policy.reviewDownloads(this.downloads, this.deadline, now);
    for (let attempt; (attempt = this.policy.startAttempt(now));) {
      this.sendAttempt(attempt);
    }
    const { probed, aborted } = this.policy.reviewUploads(now);
    for (const attempt of probed.filter((attempt) => this.sentResponses.get(attempt)!.kind === "upload")) {
      recordProbeAnswer(attempt, this.sentResponses.get(attempt)!.argument, now);
    }
    aborted.forEach(({ node }) => this.logEvent(`abort ${node}`));
    // The margin hides the rounding of each language.
    this.scheduleWake(Math.max(Math.ceil(this.policy.getWakeTime(now) - 0.01), now + 1) + this.lateness);
  }

  private logEvent(text: string): void {
    this.run.results[this.index] += ` ${this.run.now - this.createdAt} ${text};`;
  }

  private scheduleWake(at: number): void {
    const timerNumber = ++this.timerCount;
    this.run.scheduleEvent(Math.min(at, this.deadline), () => timerNumber === this.timerCount && this.wakeCall());
  }

  private finishCall(outcome: string): void {
    this.logEvent(outcome);
    this.policy.finish(this.run.now);
    this.isFinished = true;
  }

  private sendAttempt(attempt: PlannedAttempt): void {
    const { now, responses } = this.run;
    const response = responses.length > 1 ? responses.shift()! : responses[0]!;
    this.sentResponses.set(attempt, response);
    this.logEvent(attempt.kind === "first" ? attempt.node : `${attempt.kind} ${attempt.node}`);
    const packetCount = response.kind === "download" ? response.argument : 1;
    for (let count = 1; count < packetCount; count++) {
      this.run.scheduleEvent(now + count * response.delay, () => this.receivePacket(attempt, count, packetCount));
    }
    if (response.kind !== "silence") {
      this.run.scheduleEvent(now + packetCount * response.delay, () => this.receiveResponse(attempt, response));
    }
  }

  private receivePacket(attempt: PlannedAttempt, count: number, packetCount: number): void {
    if (this.isFinished || !isPending(attempt)) {
      return;
    }
    const progress = this.downloads.recordProgress(
      attempt,
      count * PACKET_SIZE,
      packetCount * PACKET_SIZE,
      this.run.now,
    );
    if (!progress.isKept) {
      this.policy.recordAbort(attempt, this.run.now);
      this.logEvent(`abort ${attempt.node}`);
    }
    if (progress.hasNewRate) {
      this.wakeCall();
    }
  }

  private receiveResponse(attempt: PlannedAttempt, { kind, argument }: TraceResponse): void {
    const [{ now, selector, trafficClass, zoneCount }, { policy }] = [this.run, this];
    const isAnswer = ["answer", "download", "upload"].includes(kind);
    const failureHandlers: Record<string, () => void> = {
      decline: () => policy.recordDecline(attempt, now),
      error: () => policy.recordError(attempt, now, argument),
      refusal: () => policy.recordRefusal(attempt, now, 1000),
      overload: () => policy.recordClusterOverload(attempt, now, 1000),
      alert: () => policy.recordOverloadAlert(attempt, now),
      reset: () => policy.recordConnectionFailure(attempt, now),
    };
    if (isPending(attempt) && this.isFinished && isAnswer) {
      selector.recordLateAnswer(attempt.node, trafficClass, attempt.startedAt, now);
    } else if (isPending(attempt) && this.isFinished && kind !== "reset" && kind !== "alert") {
      selector.recordLateContact(attempt.node, trafficClass, now);
    } else if (isPending(attempt) && isAnswer) {
      policy.recordAnswer(attempt, now);
      const node = selector.startZoneProbe(trafficClass, now);
      if (node) {
        this.logEvent(`probe ${node}`);
        selector.zones.recordRoundTrip(node, 30 * ((Number(node.slice(1)) % zoneCount) + 1), now);
      }
      this.finishCall("answer");
    } else if (isPending(attempt) && !this.isFinished) {
      failureHandlers[kind]!();
    }
    this.wakeCall();
  }
}

function runTrace(script: string): string {
  const lines = script.split("\n").map((line) => line.split(" "));
  const listArguments = (keyword: string) => lines.filter(([first]) => first === keyword).map((line) => line.slice(1));
  const [className, nodeCount, zoneCount] = listArguments("client")[0]!;
  const run = new TraceRun(className!, Number(nodeCount), Number(zoneCount));
  for (const fields of listArguments("calls")) {
    const [start = 0, count = 0, interval = 0, timeout = 0, bodySize = 0, lateness = 0] = fields.map(Number);
    for (let index = 0; index < count; index++) {
      run.scheduleEvent(start + index * interval, () => new TraceCall(run, timeout, bodySize, lateness).wakeCall());
    }
  }
  for (const [text, count = 1] of listArguments("responses")[0]!.map((field) => field.split("*"))) {
    const [kind, delay = 0, argument = 0] = text!.split(":");
    run.responses.push(...Array(Number(count)).fill({ kind, delay: Number(delay), argument: Number(argument) }));
  }
  for (let next; (next = run.events.shift());) {
    run.now = next.at;
    next.run();
  }
  return run.results.join("");
}

const content = readFileSync(join(packageDirectory, "../../internal/protocol/hedging/testdata/traces.txt"), "utf8");
for (const block of content.trim().split("\n\n").slice(1)) {
  const script = block.split("\n>")[0]!;
  test(`trace: ${script.slice(2, script.indexOf("\n"))}`, () => assert.equal(script + runTrace(script), block));
}
