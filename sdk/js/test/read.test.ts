import assert from "node:assert/strict";
import { test } from "node:test";
import { inspect } from "node:util";
import { Client } from "@jorvik-press/shiftkv";
import {
  createFakeNetwork,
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

test("only a node's not-found proves absence, and only a strong ETag makes a value", async (t) => {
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
    responses.map(() => 0),
  );
  assert.deepEqual(client.getCounters(), { reads: 1, writes: 0, attempts: 7, hedges: 0, retries: 6 });
});

test("a read asks ten distinct silent nodes by their latest times, and aborts them after its timeout", async (t) => {
  const { client, requests, runUntilSettled } = createFakeNetwork(t, () => undefined);
  await assert.rejects(runUntilSettled(client.get("key", { timeoutMs: 2000 })), { code: "timeout" });
  assert.equal(Date.now(), 2000);
  [0, 400, 700, 900, 1100, 1250, 1350, 1450, 1550, 1650].forEach((latestTime, index) =>
    assert.ok(requests[index]!.time <= latestTime, `attempt ${index} started at ${requests[index]!.time} ms`),
  );
  assert.equal(new Set(requests.map((request) => request.url.host)).size, requests.length);
  assert.ok(requests.every((request) => !request.init.signal!.aborted));
  await runUntilSettled(sleepFor(1000));
  assert.ok(requests.every((request) => request.init.signal!.aborted));
});

test("early hedges follow the measured latency", async (t) => {
  const { client, requests, runUntilSettled } = createFakeNetwork(t, async (_, index) => {
    await sleepFor(20);
    return index === 1 || index === 2 ? undefined : createValueResponse("v");
  });
  await runUntilSettled(client.get("key"));
  await runUntilSettled(client.get("key"));
  assert.equal(requests.length, 4);
  for (const index of [2, 3]) {
    const delay = requests[index]!.time - requests[index - 1]!.time;
    assert.ok(delay >= 48 && delay <= 60, `the hedge delay is ${delay} ms, expected 60 ms less jitter`);
  }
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
  assert.equal(client.getCounters().hedges, 500);
});

test("a silent node receives only probes, and its share again once it replies", async (t) => {
  let isSilent = true;
  const { client, requests, runUntilSettled } = createFakeNetwork(
    t,
    ({ url }) =>
      isSilent && url.host === "node-0.test" ? undefined : sleepFor(5).then(() => createValueResponse("v")),
    { endpoints: listEndpoints(10) },
  );
  async function countRequestsToNode0(): Promise<number> {
    requests.length = 0;
    for (let readIndex = 0; readIndex < 2000; readIndex++) {
      await runUntilSettled(client.get("key"));
    }
    return requests.filter(({ url }) => url.host === "node-0.test").length;
  }
  const silentCount = await countRequestsToNode0();
  assert.ok(silentCount >= 2 && silentCount <= 7, `the silent node received ${silentCount} requests`);
  isSilent = false;
  const recoveredCount = await countRequestsToNode0();
  assert.ok(recoveredCount > 60, `the recovered node received ${recoveredCount} requests`);
});

test("a burst prefers nodes with fewer than six requests in progress", async (t) => {
  let drawIndex = 0;
  // Two of three draws select node 0.
  t.mock.method(Math, "random", () => (drawIndex++ % 3 === 2 ? 0.9 : 0));
  const { client, requests, runUntilSettled } = createFakeNetwork(t, () => createValueResponse("v"), {
    endpoints: listEndpoints(2),
  });
  await runUntilSettled(Promise.all(Array.from({ length: 12 }, () => client.get("key"))));
  assert.equal(requests.filter(({ url }) => url.host === "node-0.test").length, 6);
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
    [false, false, false, true],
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
  const { client, runUntilSettled } = createFakeNetwork(t, () => Response.json({ endpoints: ["http://node.test"] }));
  await assert.rejects(runUntilSettled(client.refreshEndpoints()), /plain text/);
  assert.deepEqual(client.getEndpoints(), listEndpoints(20));
  assert.doesNotMatch(inspect(client, { depth: null }), /secret/);
  for (const endpoint of ["http://127.0.0.1.test", "node.test:7000", "https://user@node.test", "https://node.test?a"]) {
    assert.throws(() => new Client({ endpoints: [endpoint], token: "secret" }), TypeError);
  }
  const plaintextClient = new Client({ endpoints: ["http://node.test/"], token: "secret", allowPlaintextTokens: true });
  assert.deepEqual(plaintextClient.getEndpoints(), ["http://node.test"]);
});

function assertSparse(times: number[]): void {
  assert.ok(times.length >= 4, `${times.length} attempts`);
  const delays = times.slice(1).map((time, index) => time - times[index]!);
  assert.ok(
    delays.every((delay) => delay >= 399 && delay <= 501),
    `delays ${delays}`,
  );
}

test("after two unavailable answers, attempts are a quarter of the reference timeout apart", async (t) => {
  const { client, requests, runUntilSettled } = createFakeNetwork(t, () => createProblemResponse(503, "unavailable"));
  await assert.rejects(runUntilSettled(client.get("key", { timeoutMs: 2000 })), { code: "timeout" });
  assert.equal(requests[1]!.time, 0);
  assertSparse(requests.slice(1).map((request) => request.time));
});

test("unavailable does not count against an endpoint", async (t) => {
  const isFirstNode = ({ url }: { url: URL }) => url.host === "node-0.test";
  const { client, requests, runUntilSettled } = createFakeNetwork(
    t,
    (request) => (isFirstNode(request) ? createProblemResponse(503, "unavailable") : createValueResponse("v")),
    { endpoints: listEndpoints(2) },
  );
  for (let index = 0; index < 200; index++) {
    await runUntilSettled(client.get("key"));
  }
  assert.ok(requests.filter(isFirstNode).length > 50);
});

test("an overloaded cluster gets attempts a quarter of the reference timeout apart", async (t) => {
  const { client, requests, runUntilSettled } = createFakeNetwork(t, ({ url }) =>
    url.searchParams.get("key") === "slow" ? sleepFor(240).then(() => createValueResponse("v")) : undefined,
  );
  await runUntilSettled(client.get("slow"));
  const keys = Array.from({ length: 1000 }, (_, index) => `key-${index}`);
  await runUntilSettled(Promise.allSettled(keys.map((key) => client.get(key, { timeoutMs: 2000 }))));
  requests.length = 0;
  await assert.rejects(runUntilSettled(client.get("key", { timeoutMs: 2000 })), { code: "timeout" });
  assertSparse(requests.map((request) => request.time));
});
