import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { inspect } from "node:util";
import { Client } from "@jorvik-press/shiftkv";
import {
  createFakeNetwork,
  createList,
  createProblemResponse,
  createValueResponse,
  listEndpoints,
  sleepFor,
} from "./support/fake-network.js";

test("a read has the key in its query, no header, no caching and an exact 64-bit version", async (t) => {
  const { client, requests, runUntilSettled } = createFakeNetwork(t, () =>
    createValueResponse("v", "18446744073709551615"),
  );
  const item = await runUntilSettled(client.get("a/../b +é"));
  assert.deepEqual(item, { value: Uint8Array.of(118), version: 2n ** 64n - 1n });
  assert.deepEqual(
    requests.map(({ url, headers, init }) => [url.pathname, url.searchParams.get("key"), [...headers], init.cache]),
    [["/v1/kv", "a/../b +é", [], "no-store"]],
  );
});

test("only a node's not-found proves absence, and only an ETag and a size make a value", async (t) => {
  const responses = [
    new Response("proxy", { status: 404 }),
    createProblemResponse(404, "unknown-path"),
    new Response("captive portal"),
    new Response("transformed", { headers: { ETag: 'W/"7"' } }),
    new Response(null, { status: 304, headers: { ETag: '"7"' } }),
    createProblemResponse(503, "unavailable"),
    createProblemResponse(404, "not-found"),
  ];
  const { client, requests, runUntilSettled } = createFakeNetwork(t, (_, index) => responses[index]);
  assert.equal(await runUntilSettled(client.get("key")), undefined);
  assert.deepEqual(
    requests.map((request) => request.time),
    [0, 0, 0, 0, 680, 1200, 1200, 1200],
  );
  assert.deepEqual(client.getCounters(), { reads: 1, writes: 0, attempts: 8, hedges: 2, retries: 5 });
});

test("a read asks 16 distinct unresponsive nodes within 1.6 s, and aborts them after its timeout", async (t) => {
  const { client, requests, runUntilSettled } = createFakeNetwork(t, () => undefined);
  await assert.rejects(runUntilSettled(client.get("key", { timeoutMs: 2000 })), { code: "timeout" });
  assert.equal(Date.now(), 2000);
  const expectedCounts = [
    [0, 1],
    [280, 1],
    [680, 1],
    [800, 1],
    [1200, 4],
    [1600, 8],
  ];
  assert.deepEqual(
    requests.map((request) => request.time),
    expectedCounts.flatMap(([time, count]) => Array(count).fill(time)),
  );
  assert.equal(new Set(requests.map((request) => request.url.host)).size, requests.length);
  assert.ok(requests.every((request) => !request.init.signal!.aborted));
  await runUntilSettled(sleepFor(1000));
  assert.ok(requests.every((request) => request.init.signal!.aborted));
});

test("early hedges follow the measured latency", async (t) => {
  const { client, requests, runUntilSettled } = createFakeNetwork(t, async (_, index) => {
    await sleepFor(40);
    return index === 1 || index === 2 ? undefined : createValueResponse("v");
  });
  await runUntilSettled(client.get("key"));
  await runUntilSettled(client.get("key"));
  assert.deepEqual(
    requests.map((request) => request.time),
    [0, 40, 110, 320],
  );
});

test("repeats are marked, and a declined hedge ends the early hedges of its call", async (t) => {
  const responses = [undefined, createProblemResponse(503, "hedge-declined"), createValueResponse("v")];
  const { client, requests, runUntilSettled } = createFakeNetwork(t, (_, index) => responses[index]);
  await runUntilSettled(client.get("key"));
  assert.deepEqual(
    requests.map(({ time, url }) => `${time} ${url.searchParams.get("attempt")}`),
    ["0 null", "280 hedge", "800 retry"],
  );
});

test("a new client on a network with 120 ms of latency does not hedge", async (t) => {
  const { client, runUntilSettled } = createFakeNetwork(t, () => sleepFor(120).then(() => createValueResponse("v")));
  for (let readIndex = 0; readIndex < 10; readIndex++) {
    await runUntilSettled(client.get("key"));
  }
  assert.equal(client.getCounters().attempts, 10);
});

test("the retry budget limits early hedges when every node is slow", async (t) => {
  const { client, runUntilSettled } = createFakeNetwork(t, () => sleepFor(300).then(() => createValueResponse("v")));
  await runUntilSettled(Promise.all(Array.from({ length: 2000 }, () => client.get("key"))));
  assert.equal(client.getCounters().hedges, 32);
});

test("an unresponsive node receives only probes, and its share again once it replies", async (t) => {
  let isUnresponsive = true;
  const { client, requests, runUntilSettled } = createFakeNetwork(
    t,
    ({ url }) =>
      isUnresponsive && url.host === "node-0.test" ? undefined : sleepFor(5).then(() => createValueResponse("v")),
    { endpoints: listEndpoints(10) },
  );
  async function countRequestsToNode0(): Promise<number> {
    requests.length = 0;
    for (let readIndex = 0; readIndex < 2000; readIndex++) {
      await runUntilSettled(client.get("key"));
    }
    return requests.filter(({ url }) => url.host === "node-0.test").length;
  }
  const unresponsiveCount = await countRequestsToNode0();
  assert.ok(
    unresponsiveCount >= 1 && unresponsiveCount <= 7,
    `the unresponsive node received ${unresponsiveCount} requests`,
  );
  isUnresponsive = false;
  const recoveredCount = await countRequestsToNode0();
  assert.ok(recoveredCount > 60, `the recovered node received ${recoveredCount} requests`);
});

test("sequential reads keep to a few nodes, and a burst spreads out", async (t) => {
  const { client, requests, runUntilSettled } = createFakeNetwork(
    t,
    () => sleepFor(100).then(() => createValueResponse("v")),
    { endpoints: listEndpoints(4096) },
  );
  const countHosts = () => new Set(requests.map(({ url }) => url.host)).size;
  for (let readIndex = 0; readIndex < 50; readIndex++) {
    await runUntilSettled(client.get("key"));
  }
  assert.ok(countHosts() <= 3, `50 reads used ${countHosts()} hosts`);
  await runUntilSettled(Promise.all(Array.from({ length: 1000 }, () => client.get("key"))));
  assert.ok(countHosts() > 50, `1,000 concurrent reads used ${countHosts()} hosts`);
});

test("no retry goes to a node within its Retry-After", async (t) => {
  const { client, requests, runUntilSettled } = createFakeNetwork(
    t,
    ({ time }) =>
      time < 1000
        ? createProblemResponse(503, "overloaded", undefined, { "Retry-After": "1" })
        : createValueResponse("v"),
    { endpoints: listEndpoints(3) },
  );
  assert.equal((await runUntilSettled(client.get("key")))?.version, 7n);
  assert.deepEqual(
    requests.map(({ time }) => time >= 1000),
    [false, false, false, true, true, true],
  );
});

test("a signal ends one call, and close ends all calls and attempts", async (t) => {
  const { client, requests, runUntilSettled } = createFakeNetwork(t, () => undefined);
  const controller = new AbortController();
  const [abortedRead, closedRead] = [client.get("a", { signal: controller.signal }), client.get("b")];
  controller.abort();
  await assert.rejects(runUntilSettled(abortedRead), { code: "aborted" });
  client.close();
  await assert.rejects(runUntilSettled(closedRead), { code: "closed" });
  await assert.rejects(client.get("c"), { code: "closed" });
  assert.deepEqual(
    requests.map((request) => request.init.signal!.aborted),
    [true, true],
  );
});

test("invalid arguments are refused without a request", async (t) => {
  const { client, requests } = createFakeNetwork(t, () => undefined);
  for (const key of ["", "é".repeat(513), "\ud800"]) {
    await assert.rejects(client.get(key), { code: "invalid-key" });
  }
  await assert.rejects(client.get("key", { timeoutMs: NaN }), RangeError);
  await assert.rejects(client.put("key", { title: "not bytes" } as never), TypeError);
  assert.equal(requests.length, 0);
});

test("a token needs https or loopback, also after a refresh, and is never printed", async (t) => {
  const { client, runUntilSettled } = createFakeNetwork(t, () => Response.json(createList(1, "http://node.test")));
  await assert.rejects(runUntilSettled(client.refreshEndpoints()), /plain text/);
  assert.deepEqual(client.getEndpoints(), listEndpoints(20));
  assert.doesNotMatch(inspect(client, { depth: null }), /secret/);
  for (const endpoint of ["http://127.0.0.1.test", "node.test:7000", "https://user@node.test", "https://node.test?a"]) {
    assert.throws(() => new Client({ endpoints: [endpoint], token: "secret" }), TypeError);
  }
  const plaintextClient = new Client({ endpoints: ["http://node.test/"], token: "secret", allowPlaintextTokens: true });
  assert.deepEqual(plaintextClient.getEndpoints(), ["http://node.test"]);
});

test("a client leaves a node that fails alone, but not one that fails with all others", async (t) => {
  let failingHost: string | undefined;
  const { client, requests, runUntilSettled } = createFakeNetwork(t, ({ url }) =>
    url.host === failingHost || url.searchParams.get("key") === "lost"
      ? createProblemResponse(503, "unavailable")
      : createValueResponse("v"),
  );
  await assert.rejects(runUntilSettled(client.get("lost", { timeoutMs: 1000 })), { code: "timeout" });
  await runUntilSettled(client.get("key"));
  failingHost = requests[0]!.url.host;
  assert.equal(requests.at(-1)!.url.host, failingHost);
  requests.length = 0;
  await runUntilSettled(client.get("key"));
  await runUntilSettled(client.get("key"));
  assert.deepEqual(
    requests.map(({ url }) => url.host === failingHost),
    [true, false, false],
  );
});

test("a large value is downloaded once", async (t) => {
  let [linkFreeAt, chunkCount] = [300, 0];
  const { client, runUntilSettled } = createFakeNetwork(t, ({ init }) => {
    let remainingCount = 64;
    const pull = async (controller: ReadableStreamDefaultController) => {
      init.signal!.throwIfAborted();
      await sleepFor((linkFreeAt += 50) - Date.now());
      chunkCount++;
      controller.enqueue(new Uint8Array(16 << 10));
      if (--remainingCount === 0) {
        controller.close();
      }
    };
    return new Response(new ReadableStream({ pull }), { headers: { ETag: '"7"', "Shiftkv-Size": `${1 << 20}` } });
  });
  assert.equal((await runUntilSettled(client.get("key")))?.value.length, 1 << 20);
  assert.ok(chunkCount < 90, `the link carried ${chunkCount} chunks for a value of 64`);
});

test("getMany retries only the keys without a result, and rejects if one never gets any", async (t) => {
  const { client, requests, runUntilSettled } = createFakeNetwork(t, ({ url }, index) =>
    Response.json({
      results: url.searchParams
        .getAll("key")
        .map((key) =>
          key === "lost" || (key === "late" && index === 0)
            ? { key, status: 503, problem: "urn:shiftkv:problem:unavailable" }
            : { key, status: 200, version: `${index + 1}`, value: "" },
        ),
    }),
  );
  const items = await runUntilSettled(client.getMany(["late", "prompt"]));
  assert.deepEqual(
    items.map((item) => item?.version),
    [2n, 1n],
  );
  assert.deepEqual(requests[1]!.url.searchParams.getAll("key"), ["late"]);
  await assert.rejects(runUntilSettled(client.getMany(["prompt", "lost"], { timeoutMs: 100 })), /key=lost/);
});

test("once every node has refused a read, later reads make few attempts", async (t) => {
  const { client, requests, runUntilSettled } = createFakeNetwork(t, () =>
    createProblemResponse(503, "overloaded", undefined, { "Retry-After": "1" }),
  );
  const attemptCounts = [];
  for (let readIndex = 0; readIndex < 3; readIndex++) {
    await assert.rejects(runUntilSettled(client.get("key", { timeoutMs: 2000 })), { code: "timeout" });
    attemptCounts.push(requests.splice(0).length);
  }
  assert.deepEqual(attemptCounts, [15, 2, 3]);
});

test("getMany gives each occurrence of a key its own buffer", async (t) => {
  const results = [{ key: "key", status: 200, version: "1", value: "a" }];
  const { client, runUntilSettled } = createFakeNetwork(t, () => Response.json({ results }));
  const [first, second] = await runUntilSettled(client.getMany(["key", "key"]));
  first!.value.fill(0);
  assert.deepEqual(second!.value, Uint8Array.of(97));
});

test("an unanswered read through one URL makes at least 12 attempts within 2 s", async (t) => {
  const { client, requests, runUntilSettled } = createFakeNetwork(t, () => undefined, { endpoints: listEndpoints(1) });
  await assert.rejects(runUntilSettled(client.get("key", { timeoutMs: 2000 })), { code: "timeout" });
  assert.ok(requests.length >= 12, `${requests.length} attempts`);
});

/** Defines the global that only pages and workers have. */
function defineBrowserOrigin(t: TestContext): void {
  Object.assign(globalThis, { origin: "https://page.test" });
  t.after(() => Reflect.deleteProperty(globalThis, "origin"));
}

test("getIfChanged needs no 304 in a browser, and transfers only a changed value, unescaped", async (t) => {
  defineBrowserOrigin(t);
  const { client, requests, runUntilSettled } = createFakeNetwork(t, ({ url, method }) =>
    url.pathname === "/v1/kv" && !url.searchParams.has("known_version")
      ? createValueResponse(method === "HEAD" ? "" : "v", "7", { "Shiftkv-Size": "1" })
      : new Response("proxy", { status: 503 }),
  );
  const countDownloads = () => requests.filter(({ method }) => method === "GET").length;
  assert.equal(await runUntilSettled(client.getIfChanged("key", 7n)), "not-modified");
  assert.equal(countDownloads(), 0);
  assert.deepEqual(await runUntilSettled(client.getIfChanged("key", 6n)), { value: Uint8Array.of(118), version: 7n });
  assert.equal(countDownloads(), 1);
});

test("both requests of getIfChanged share timeoutMs", async (t) => {
  defineBrowserOrigin(t);
  const { client, runUntilSettled } = createFakeNetwork(t, ({ method }) =>
    method === "HEAD" ? sleepFor(600).then(() => createValueResponse("")) : undefined,
  );
  const startedAt = Date.now();
  await assert.rejects(runUntilSettled(client.getIfChanged("key", 6n, { timeoutMs: 1000 })), { code: "timeout" });
  assert.equal(Date.now() - startedAt, 1000);
});
