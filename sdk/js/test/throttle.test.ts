import assert from "node:assert/strict";
import { once } from "node:events";
import { type AddressInfo, createServer } from "node:net";
import { test } from "node:test";
import { Client } from "@jorvik-press/shiftkv";
import {
  CLUSTER_ID,
  createFakeNetwork,
  createProblemResponse,
  createValueResponse,
  sleepFor,
} from "./support/fake-network.js";
import { expectFailure } from "./support/known-bug.js";

/** A node's listener refuses a read before it has parsed the request ID. */
const reportClusterOverload = (retryAfter: string) =>
  createProblemResponse(503, "overloaded", undefined, {
    "Retry-After": retryAfter,
    "Shiftkv-Overload": "cluster",
    "Shiftkv-Request-Id": "",
  });

/** Starts reads at a fixed interval, and returns the sorted latencies of those that succeed within 2 s. */
async function runReads(client: Client, count: number, intervalMs: number): Promise<number[]> {
  const latencies: number[] = [];
  const reads = [];
  while (reads.length < count) {
    const startedAt = Date.now();
    reads.push(
      client.get("key", { timeoutMs: 2000 }).then(
        () => latencies.push(Date.now() - startedAt),
        () => {},
      ),
    );
    if (intervalMs > 0) {
      await sleepFor(intervalMs);
    }
  }
  await Promise.all(reads);
  return latencies.sort((left, right) => left - right);
}

test("a read waits for the Retry-After once two nodes report an overloaded cluster", async (t) => {
  const { client, requests, runUntilSettled } = createFakeNetwork(t, (_, index) =>
    index < 2 ? reportClusterOverload("2") : createValueResponse("v"),
  );
  assert.equal((await runUntilSettled(client.get("key")))?.version, 7n);
  assert.deepEqual(
    requests.map(({ time }) => Math.floor(time / 100)),
    [0, 4, 24],
  );
});

test("one report of an overloaded cluster halves the retries", async (t) => {
  const { client, requests, runUntilSettled } = createFakeNetwork(t, (_, index) =>
    index === 0
      ? reportClusterOverload("1")
      : createProblemResponse(503, "overloaded", undefined, { "Retry-After": "1" }),
  );
  await runUntilSettled(client.get("key", { timeoutMs: 3000 }).catch(() => {}));
  assert.ok(requests.length <= 9, `the read made ${requests.length} attempts`);
});

test("one node that reports an overloaded cluster throttles no read", async (t) => {
  const { client, requests, runUntilSettled } = createFakeNetwork(t, ({ url }): Response =>
    url.host === requests[0]!.url.host ? reportClusterOverload("10") : createValueResponse("v"),
  );
  const latencies = await runUntilSettled(runReads(client, 500, 10));
  assert.equal(latencies.length, 500);
  assert.ok(latencies[450]! < 10, `the slowest reads took ${latencies.slice(450)} ms`);
});

for (const [cause, handleRequest] of Object.entries<() => Promise<Response | undefined> | Response>({
  "an overloaded cluster": () => reportClusterOverload("1"),
  "a link that delays responses beyond the timeout": () => sleepFor(2500).then(() => createValueResponse("v")),
})) {
  test(`${cause} throttles first attempts until nodes answer again`, async (t) => {
    let hasRecovered = false;
    const { client, requests, runUntilSettled } = createFakeNetwork(t, () =>
      hasRecovered ? createValueResponse("v") : handleRequest(),
    );
    await runUntilSettled(runReads(client, 250, 20));
    requests.length = 0;
    await runUntilSettled(runReads(client, 250, 20));
    assert.ok(requests.length <= 10, `250 reads made ${requests.length} attempts`);
    hasRecovered = true;
    await runUntilSettled(runReads(client, 500, 20));
    const latencies = await runUntilSettled(runReads(client, 100, 0));
    assert.ok(latencies[99]! < 10, `100 concurrent reads after the recovery took ${latencies} ms`);
  });
}

test("a link that passes no response throttles first attempts", async (t) => {
  const { client, requests, runUntilSettled } = createFakeNetwork(t, () => undefined);
  await runUntilSettled(runReads(client, 250, 20));
  requests.length = 0;
  await runUntilSettled(runReads(client, 250, 20));
  expectFailure(t, "bug-browsers-fill-shared-link", requests.length > 10);
  assert.ok(requests.length <= 10, `250 reads made ${requests.length} attempts`);
});

test("a lasting outage leaves one probe and its hedge in 400 ms, and the reads after it hedge around blocked nodes", async (t) => {
  let blockedCount = 2;
  const { client, requests, runUntilSettled } = createFakeNetwork(t, ({ time }) =>
    time < 12_000 || blockedCount-- > 0 ? undefined : createValueResponse("v"),
  );
  const laterReads = sleepFor(12_000).then(() => runReads(client, 250, 20));
  const [, latencies] = await runUntilSettled(Promise.all([runReads(client, 600, 20), laterReads]));
  const probeCount = requests.filter(({ time }) => time >= 4000 && time < 12_000).length;
  assert.ok(probeCount <= 40, `400 reads made ${probeCount} attempts`);
  assert.equal(latencies.length, 250);
});

for (const [cause, { readCount, intervalMs }] of Object.entries({
  "a pause with 3 pending reads": { readCount: 3, intervalMs: 0 },
  "an outage of under 4 s": { readCount: 75, intervalMs: 20 },
})) {
  test(`${cause} withholds no later read`, async (t) => {
    let hasRecovered = false;
    const { client, requests, runUntilSettled } = createFakeNetwork(t, async (_, index) => {
      await sleepFor(150);
      return hasRecovered && index % 10 !== 0 ? createValueResponse("v") : new Promise<never>(() => {});
    });
    await runUntilSettled(runReads(client, readCount, intervalMs));
    [hasRecovered, requests.length] = [true, 0];
    const latencies = await runUntilSettled(runReads(client, 50, 0));
    assert.equal(latencies.length, 50);
    assert.ok(latencies[40]! < 160, `the reads took ${latencies} ms`);
  });
}

test("concurrent reads after a lasting outage are answered within 2 s", async (t) => {
  let hasRecovered = false;
  const { client, runUntilSettled } = createFakeNetwork(t, async () => {
    await sleepFor(10);
    return hasRecovered ? createValueResponse("v") : new Promise<never>(() => {});
  });
  await runUntilSettled(runReads(client, 24, 500));
  hasRecovered = true;
  assert.equal((await runUntilSettled(runReads(client, 200, 0))).length, 200);
});

test("an error response between two timeouts prevents throttling", async (t) => {
  let respond: () => Response | undefined;
  const { client, runUntilSettled } = createFakeNetwork(t, async () => {
    await sleepFor(10);
    return respond() ?? new Promise<never>(() => {});
  });
  for (respond of [() => undefined, () => createProblemResponse(503, "unavailable"), () => undefined]) {
    await runUntilSettled(runReads(client, 1, 0));
  }
  respond = () => createValueResponse("v");
  const latencies = await runUntilSettled(runReads(client, 10, 0));
  assert.ok(latencies[9]! < 20, `10 concurrent reads took ${latencies} ms`);
});

test("a late timer starts no hedge while the response waits in the event loop", async (t) => {
  const { client, requests, runUntilSettled } = createFakeNetwork(t, async () => {
    await sleepFor(510);
    return createValueResponse("v");
  });
  const read = client.get("key");
  await new Promise(setImmediate);
  t.mock.timers.tick(500);
  await runUntilSettled(read);
  assert.equal(requests.length, 1);
});

test("TLS alerts of four nodes throttle the client", async (t) => {
  const overloadAlertRecord = Uint8Array.of(21, 3, 3, 0, 2, 2, 90);
  const servers = Array.from({ length: 8 }, () =>
    createServer((socket) => socket.on("error", () => {}).end(overloadAlertRecord)).listen(0, "127.0.0.1"),
  );
  t.after(() => servers.forEach((server) => server.close()));
  await Promise.all(servers.map((server) => once(server, "listening")));
  const endpoints = servers.map((server) => `https://127.0.0.1:${(server.address() as AddressInfo).port}`);
  const client = new Client({ endpoints, clusterId: CLUSTER_ID });
  // The first connection of a process is slow, because it loads the root certificates.
  await assert.rejects(fetch(endpoints[0]!));
  await assert.rejects(client.get("key", { timeoutMs: 300 }), /in 4 attempts/);
  await assert.rejects(client.get("key", { timeoutMs: 10 }), /withholds reads/);
});
