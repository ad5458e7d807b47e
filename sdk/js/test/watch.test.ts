import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { once } from "node:events";
import { createServer } from "node:http";
import type { AddressInfo } from "node:net";
import { join } from "node:path";
import { test, type TestContext } from "node:test";
import { Client, MAX_VALUE_SIZE, type ClientConfig, type Watch } from "@jorvik-press/shiftkv";
import {
  CLUSTER_ID,
  createFakeNetwork,
  createProblemResponse,
  listEndpoints,
  sleepFor,
  type SentRequest,
} from "./support/fake-network.js";
import { packageDirectory } from "./support/programs.js";

const HEARTBEAT_INTERVAL_MS = 1500;
const HOUR_MS = 3_600_000;

const formatEvent = (name: string, data: object) => `event: ${name}\ndata: ${JSON.stringify(data)}\n\n`;
const formatChange = (key: string, version: number, value = "é") =>
  formatEvent("change", { key, status: 200, version: `${version}`, value });

/** A node's side of one watch. */
class ScriptedStream {
  isClosed = false;
  readonly body: ReadableStream<Uint8Array>;
  private controller!: ReadableStreamDefaultController<Uint8Array>;
  private readonly receivedAt = performance.now();

  constructor(readonly url: URL) {
    this.body = new ReadableStream({
      start: (controller) => void (this.controller = controller),
      cancel: () => void (this.isClosed = true),
    });
    this.sendText(": a comment is no event\n\n");
  }

  sendBytes = (bytes: Uint8Array) => this.isClosed || this.controller.enqueue(bytes);
  sendText = (text: string) => this.sendBytes(new TextEncoder().encode(text));
  sendValue = (key: string, version: number) => this.sendText(formatChange(key, version));
  sendAbsence = (key: string) =>
    this.sendText(formatEvent("change", { key, status: 404, problem: "urn:shiftkv:problem:not-found" }));
  sendCurrent = (lag = 0) =>
    this.sendText(formatEvent("current", { as_of_ms: performance.now() - this.receivedAt - lag, resume: "r1" }));
  close = () => this.isClosed || this.controller.close();

  async sendHeartbeats(duration = HOUR_MS) {
    for (const end = performance.now() + duration; performance.now() < end && !this.isClosed;) {
      this.sendCurrent();
      await sleepFor(HEARTBEAT_INTERVAL_MS);
    }
  }
}

type Script = (stream: ScriptedStream) => unknown;

const remainSilent: Script = () => sleepFor(HOUR_MS);

const serveAllKeys: Script = (stream) => {
  stream.url.searchParams.getAll("key").forEach((key) => stream.sendValue(key, 1));
  return stream.sendHeartbeats();
};

interface NetworkOptions {
  config?: Partial<ClientConfig>;
  headers?: Record<string, string>;
  handshakeMs?: number;
  refuse?: () => Response | undefined;
}

/** Runs one script for each stream, and repeats the last. */
function startStreams(t: TestContext, scripts: Script[], options: NetworkOptions = {}) {
  const [streams, openHosts] = [[] as ScriptedStream[], new Set<string>()];
  const handleRequest = async ({ url }: SentRequest) => {
    if (options.handshakeMs && !openHosts.has(url.host)) {
      await sleepFor(options.handshakeMs);
      openHosts.add(url.host);
    }
    const response = url.pathname === "/livez" ? new Response("ok") : options.refuse?.();
    if (response) {
      return response;
    }
    const stream = new ScriptedStream(url);
    const script = scripts[Math.min(streams.push(stream), scripts.length) - 1]!;
    void Promise.resolve(script(stream)).then(stream.close);
    return new Response(stream.body, { headers: { "Content-Type": "text/event-stream", ...options.headers } });
  };
  const { client, requests } = createFakeNetwork(t, handleRequest, options.config);
  t.after(() => client.close());
  const advanceTime = async (duration: number) => {
    for (let elapsed = 0; elapsed < duration; elapsed += 10) {
      t.mock.timers.tick(10);
      await new Promise(setImmediate);
    }
  };

  /** Consumes `watch`. The function that it returns describes the changes and the new statuses of the next `duration`. */
  function consumeWatch(watch: Watch<string>) {
    const log = { events: [] as string[], status: "", cause: "" };
    void (async () => {
      for await (const { changes, status, cause } of watch) {
        log.events.push(...changes.map(({ key, item }) => `${key}=${item?.version ?? 0}`));
        log.events.push(...(status === log.status ? [] : [status]));
        [log.status, log.cause] = [status, cause?.message ?? ""];
      }
      log.events.push("closed");
    })();
    const collectEvents = (duration: number) => advanceTime(duration).then(() => log.events.splice(0).join(" "));
    return { collectEvents, log };
  }
  return { client, requests, streams, advanceTime, consumeWatch };
}

test("a watch resumes on another node after silence", async (t) => {
  const { client, streams, consumeWatch } = startStreams(
    t,
    [
      async (stream) => {
        stream.sendValue("a", 5);
        stream.sendAbsence("b");
        await stream.sendHeartbeats(30_000);
        await remainSilent(stream);
      },
      (stream) => (stream.sendValue("b", 9), stream.sendHeartbeats()),
    ],
    { config: { endpoints: listEndpoints(2) } },
  );
  const { collectEvents } = consumeWatch(client.watch(["a", "b", "a"]));
  // The last heartbeat is at 28.5 s.
  assert.equal(await collectEvents(31_300), "a=5 b=0 current");
  assert.match(await collectEvents(1500), /^(disconnected b=9|b=9 disconnected) current$/);
  assert.match(streams[1]!.url.search, /&key=a&if_none_match=5&key=b&if_none_match=0&resume=r1$/);
  assert.notEqual(streams[0]!.url.host, streams[1]!.url.host);
  assert.ok(streams[0]!.isClosed);
});

for (const [expected, deliverState] of Object.entries<Script>({
  "a=6": (stream) => stream.sendValue("a", 6),
  "a=0": (stream) => stream.sendAbsence("a"),
})) {
  test(`version 5 neither follows ${expected} nor counts as current`, async (t) => {
    const { client, consumeWatch } = startStreams(t, [
      async (stream) => (stream.sendValue("a", 5), stream.sendCurrent(), await sleepFor(20), deliverState(stream)),
      (stream) => (stream.sendValue("a", 5), stream.sendHeartbeats()),
      (stream) => (stream.sendValue("a", 7), stream.sendHeartbeats()),
    ]);
    const { collectEvents, log } = consumeWatch(client.watch(["a"]));
    assert.equal(await collectEvents(2950), `a=5 current ${expected} disconnected`);
    assert.match(log.cause, /version 5/);
    assert.equal(await collectEvents(10_000), "a=7 current");
  });
}

for (const [name, [script, headers = {}]] of Object.entries<[Script, Record<string, string>?]>({
  "a proxy delays every event by 3 s": [
    async (stream) => {
      for (await sleepFor(3000); !stream.isClosed; await sleepFor(100)) {
        stream.sendValue("a", 1);
        stream.sendCurrent(3000);
      }
    },
  ],
  "current overtakes the first result": [(stream) => stream.sendHeartbeats()],
  "current has no time": [(stream) => (stream.sendValue("a", 1), stream.sendText(formatEvent("current", {})))],
  "an event is not JSON": [(stream) => (stream.sendText("event: change\ndata: {\n\n"), serveAllKeys(stream))],
  "a proxy repeats a response": [serveAllKeys, { "Shiftkv-Request-Id": "other" }],
  "another cluster answers": [serveAllKeys, { "Shiftkv-Cluster-Id": "f".repeat(32) }],
})) {
  test(`a watch is not current if ${name}`, async (t) => {
    const { client, consumeWatch } = startStreams(t, [script], { headers });
    const { collectEvents, log } = consumeWatch(client.watch(["a"]));
    assert.doesNotMatch(await collectEvents(20_000), /current/);
    assert.notEqual(log.cause, "");
  });
}

test("a watch discards a truncated event, and joins one that arrives byte by byte", async (t) => {
  const { client, advanceTime } = startStreams(t, [
    (stream) => stream.sendText(formatChange("a", 9).slice(0, -1)),
    (stream) => {
      new TextEncoder()
        .encode(formatChange("a", 1).replaceAll("\n", "\r\n"))
        .forEach((byte) => stream.sendBytes(Uint8Array.of(byte)));
      return stream.sendHeartbeats();
    },
  ]);
  const update = client.watch(["a"])[Symbol.asyncIterator]().next();
  await advanceTime(2000);
  const item = { value: new TextEncoder().encode("é"), version: 1n };
  assert.deepEqual((await update).value, { changes: [{ key: "a", item }], status: "current" });
});

test("a slow consumer is disconnected, and then gets only the newest value", async (t) => {
  const { client, streams, advanceTime } = startStreams(t, [
    async (stream) => {
      for (let version = 1; version <= 100; version++, await sleepFor(100)) {
        stream.sendValue("a", version);
        stream.sendCurrent();
      }
      await stream.sendHeartbeats();
    },
  ]);
  const watch = client.watch(["a"]);
  const updates = watch[Symbol.asyncIterator]();
  await Promise.all([updates.next(), advanceTime(2000)]);
  assert.equal(watch.status, "current");
  await advanceTime(10_000);
  assert.equal(watch.status, "disconnected");
  assert.deepEqual(
    (await updates.next()).value!.changes.map(({ item }) => item!.version),
    [100n],
  );
  assert.deepEqual([watch.status, streams.length], ["current", 1]);
  await updates.return();
  assert.ok(streams[0]!.isClosed, "leaving the loop did not close the stream");
});

test("a suspension of the device ends the status, although no timer has counted it", async (t) => {
  const { client, consumeWatch } = startStreams(t, [serveAllKeys]);
  const watch = client.watch(["a"]);
  const { collectEvents } = consumeWatch(watch);
  assert.equal(await collectEvents(10_000), "a=1 current");
  const getMonotonicTime = Date.now;
  performance.now = getMonotonicTime;
  t.mock.method(Date, "now", () => getMonotonicTime() + HOUR_MS);
  assert.equal(watch.status, "disconnected");
  assert.match(await collectEvents(2000), /^(disconnected current)?$/);
  assert.equal(watch.status, "current");
});

test("slow handshakes do not shorten the proofs", async (t) => {
  const { client, consumeWatch } = startStreams(t, [serveAllKeys], { handshakeMs: 2000 });
  assert.equal(await consumeWatch(client.watch(["a"])).collectEvents(30_000), "a=1 current");
});

test("a stream lasts while a large value arrives slowly", async (t) => {
  const { client, streams, consumeWatch } = startStreams(t, [
    async (stream) => {
      for (let text = formatChange("a", 1, "x".repeat(MAX_VALUE_SIZE)); text; text = text.slice(32 << 10)) {
        stream.sendText(text.slice(0, 32 << 10));
        await sleepFor(1000);
      }
      await stream.sendHeartbeats();
    },
  ]);
  assert.equal(await consumeWatch(client.watch(["a"])).collectEvents(40_000), "disconnected a=1 current");
  assert.equal(streams.length, 1);
});

test("a value arrives over a link of 6 KB a second", async (t) => {
  const { client, consumeWatch } = startStreams(t, [
    async (stream) => {
      for (let text = formatChange("a", 1, "x".repeat(120_000)); text && !stream.isClosed; text = text.slice(6000)) {
        stream.sendText(text.slice(0, 6000));
        await sleepFor(1000);
      }
      await stream.sendHeartbeats();
    },
  ]);
  assert.equal(await consumeWatch(client.watch(["a"])).collectEvents(45_000), "disconnected a=1 current");
});

for (const [name, blockStream] of Object.entries<Script>({
  silent: remainSilent,
  unavailable: (stream) => sleepFor(2000).then(() => stream.sendText(formatEvent("end", { problem: "unavailable" }))),
})) {
  test(`a change arrives within 10 s past five blocked nodes whose streams are ${name}`, async (t) => {
    const { client, consumeWatch } = startStreams(t, [
      async (stream) => (stream.sendValue("a", 1), await stream.sendHeartbeats(10_000), remainSilent(stream)),
      ...Array<Script>(4).fill(blockStream),
      (stream) => (stream.sendValue("a", 2), stream.sendHeartbeats()),
    ]);
    // The last heartbeat is at 9 s.
    assert.equal(await consumeWatch(client.watch(["a"])).collectEvents(17_200), "a=1 current disconnected a=2 current");
  });
}

test("a watch waits for a slow node that has accepted it", async (t) => {
  const { client, streams, consumeWatch } = startStreams(t, [
    (stream) => sleepFor(900).then(() => serveAllKeys(stream)),
  ]);
  assert.deepEqual([await consumeWatch(client.watch(["a"])).collectEvents(5000), streams.length], ["a=1 current", 1]);
});

test("followers reconnect at different times, and slow down during an outage", async (t) => {
  const [followerCount, times] = [100, [] as number[]];
  const refuse = () =>
    Date.now() > 1000 && times.push(Date.now()) ? createProblemResponse(503, "not-ready") : undefined;
  const { client, advanceTime } = startStreams(
    t,
    [(stream) => (stream.sendValue("a", 1), stream.sendHeartbeats(9000))],
    { refuse },
  );
  Array.from({ length: followerCount }, () => client.watch(["a"]));
  await advanceTime(90_000);
  assert.ok(times.filter((time) => time < 9200).length < followerCount / 2);
  const rate = times.filter((time) => time > 60_000).length / followerCount / 30;
  assert.ok(rate > 0.15 && rate < 0.25, `each follower makes ${rate} attempts a second`);
});

for (const [nodeCount, overload] of [
  [1, ""],
  [20, "cluster"],
] as const) {
  test(`a watch of ${nodeCount} nodes waits for Retry-After`, async (t) => {
    const refuse = () =>
      createProblemResponse(503, "overloaded", undefined, { "Retry-After": "4", "Shiftkv-Overload": overload });
    const { client, consumeWatch } = startStreams(t, [], { refuse, config: { endpoints: listEndpoints(nodeCount) } });
    assert.equal(await consumeWatch(client.watch(["a"])).collectEvents(3900), "disconnected");
    assert.equal(client.getCounters().attempts, 1);
  });
}

test("a watch stays current when a node ends an old stream", async (t) => {
  const { client, streams, consumeWatch } = startStreams(t, [
    async (stream) => {
      stream.sendValue("a", 1);
      await stream.sendHeartbeats(10_000);
      stream.sendText(formatEvent("future", {}) + formatEvent("end", {}));
    },
  ]);
  assert.equal(await consumeWatch(client.watch(["a"])).collectEvents(60_000), "a=1 current");
  assert.equal(streams.length, 6);
});

test("a watch divides its keys among nodes, and replaces only the streams whose keys change", async (t) => {
  const { client, streams, consumeWatch } = startStreams(
    t,
    [(stream) => sleepFor(100).then(() => serveAllKeys(stream))],
    {
      config: { endpoints: listEndpoints(4) },
    },
  );
  const keys = ["/".repeat(1024), "?".repeat(1024), ...Array.from({ length: 68 }, (_, index) => `key${index}`)];
  const controller = new AbortController();
  const watch = client.watch(keys, { signal: controller.signal });
  const { collectEvents } = consumeWatch(watch);
  assert.match(await collectEvents(1000), /^(\S+=1 ){70}current$/);
  assert.equal(new Set(streams.map(({ url }) => url.host)).size, 4);
  assert.ok(streams.every(({ url }) => url.search.length < 6 << 10 && url.searchParams.getAll("key").length <= 32));
  const listOpenKeys = () =>
    streams.flatMap(({ isClosed, url }) => (isClosed ? [] : url.searchParams.getAll("key"))).sort();

  watch.setKeys(keys.slice(0, 69));
  assert.deepEqual([await collectEvents(5000), streams.length, listOpenKeys()], ["", 5, keys.slice(0, 69).sort()]);
  watch.setKeys(["known", "new", ...keys.slice(0, 69)], { knownVersions: [1n, ...Array(70)] });
  assert.deepEqual([await collectEvents(5000), streams.length], ["disconnected new=1 current", 6]);
  assert.throws(() => watch.setKeys([""]), { code: "invalid-key" });
  assert.throws(() => watch.setKeys(["a"], { knownVersions: [] }), { code: "invalid-precondition" });
  assert.throws(() => client.watch("key" as never), TypeError);
  controller.abort();
  assert.deepEqual([await collectEvents(10), listOpenKeys(), watch.status], ["closed", [], "disconnected"]);
});

/** The file describes the steps. */
async function runWatchTrace(t: TestContext, steps: string[]): Promise<void> {
  const { client, streams, advanceTime } = startStreams(t, [remainSilent]);
  const watch = client.watch([] as string[]);
  const updates = watch[Symbol.asyncIterator]();
  let streamIndex = -1;
  const getStream = () => streams[streamIndex]!;
  const runners: Record<string, (argument: string) => Promise<string | void>> = {
    async keys(argument) {
      const entries = argument.split(" ").map((text) => text.split("="));
      const knownVersions = entries.map(([, version]) => (version ? BigInt(version) : undefined));
      watch.setKeys(
        entries.map(([key]) => key!),
        { knownVersions },
      );
    },
    async accept() {
      streamIndex++;
      for (let elapsed = 0; elapsed <= 1010 && !getStream(); elapsed += 10) {
        await advanceTime(10);
      }
      return getStream()?.url.search.replace(/^\?request_id=[^&]*&/, "") ?? "no stream";
    },
    async change(argument) {
      const [key, version] = argument.split("=");
      void (version === "0" ? getStream().sendAbsence(key!) : getStream().sendValue(key!, Number(version)));
    },
    proof: async (argument) => void getStream().sendCurrent(Number(argument)),
    async sleep(argument) {
      getStream().sendText(`:${" ".repeat(24 << 10)}\n\n`);
      await new Promise(setImmediate);
      await advanceTime(Number(argument));
    },
    async update() {
      const update = (await updates.next()).value!;
      return [...update.changes.map(({ key, item }) => `${key}=${item?.version ?? 0}`), update.status].join(" ");
    },
    status: async () => watch.status,
  };
  for (const step of steps) {
    const [, verb, argument] = /^(\S+) (.*)$/.exec(step)!;
    assert.equal((await runners[verb!]!(argument!)) ?? argument, argument, step);
    await new Promise(setImmediate);
  }
}

const traces = readFileSync(join(packageDirectory, "../../client/testdata/watch_traces.txt"), "utf8");
for (const trace of traces.trim().split("\n\n").slice(1)) {
  const [name, ...steps] = trace.split("\n");
  test(`trace: ${name}`, (t) => runWatchTrace(t, steps));
}

test("a stream uses the connection of its probe, so that no handshake shortens its proofs", async (t) => {
  const ports: (number | undefined)[] = [];
  const server = createServer(({ url, socket }, response) => {
    const { pathname, searchParams } = new URL(url!, "http://node");
    response.setHeader("Shiftkv-Request-Id", searchParams.get("request_id")!);
    response.setHeader("Shiftkv-Cluster-Id", CLUSTER_ID);
    ports.push(socket.remotePort);
    pathname === "/livez" ? response.end("ok") : server.emit("watch");
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  const client = new Client({ endpoints: [`http://127.0.0.1:${(server.address() as AddressInfo).port}`] });
  t.after(() => (client.close(), server.close(), server.closeAllConnections()));
  client.watch(["a"]);
  await once(server, "watch");
  assert.deepEqual(ports, [ports[0], ports[0]]);
});
