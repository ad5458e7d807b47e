import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import {
  createFakeNetwork,
  createOutcomeResponse,
  createValueResponse,
  listEndpoints,
  sleepFor,
  type SentRequest,
} from "./support/fake-network.js";
import { expectFailure } from "./support/known-bug.js";

const PACKET_SIZE = 1400;

/** Returns a function that transfers one packet, in the order of its calls. */
function createLink(packetDurationMs: number): () => Promise<unknown> {
  let lastTransfer: Promise<unknown> = Promise.resolve();
  return () => (lastTransfer = lastTransfer.then(() => sleepFor(packetDurationMs)));
}

function sendPackets({ init }: SentRequest, transferPacket: () => Promise<unknown>, packetCount: number): Response {
  const headers = { ETag: '"7"', "Shiftkv-Size": `${packetCount * PACKET_SIZE}` };
  const stream = new ReadableStream({
    async pull(controller) {
      init.signal!.throwIfAborted();
      if (packetCount-- === 0) {
        return controller.close();
      }
      await transferPacket();
      controller.enqueue(new Uint8Array(PACKET_SIZE));
    },
  });
  return new Response(stream, { headers });
}

/** Answers every probe, and every upload after the first `lostCount`. */
function createNetworkWithLostUploads(t: TestContext, urlCount: number, lostCount: number) {
  const respond = ({ method }: SentRequest) => {
    if (method !== "PUT") {
      return createOutcomeResponse("failed");
    }
    return lostCount-- > 0 ? undefined : sleepFor(50).then(() => createOutcomeResponse("saved", "9"));
  };
  return createFakeNetwork(t, respond, { endpoints: listEndpoints(urlCount) });
}

async function checkWrites(
  { client, runUntilSettled }: ReturnType<typeof createFakeNetwork>,
  writeCount: number,
  size: number,
  maxDurationMs: number,
): Promise<void> {
  const startedAt = Date.now();
  await runUntilSettled(Promise.all(Array.from({ length: writeCount }, () => client.put("key", new Uint8Array(size)))));
  assert.ok(Date.now() - startedAt <= maxDurationMs, `the writes took ${Date.now() - startedAt} ms`);
}

for (const readCount of [100, 200, 2000]) {
  test(`${readCount} reads share six connections to a load balancer with a blocked node`, async (t) => {
    const waiters: (() => void)[] = [];
    let [freeCount, sentCount] = [6, 0];
    const releaseConnection = () => (waiters.length > 0 ? waiters.shift()!() : void freeCount++);
    const respond = async ({ init: { signal } }: SentRequest) => {
      await (freeCount > 0 ? freeCount-- : new Promise<void>((resolve) => waiters.push(resolve)));
      if (!signal!.aborted && sentCount++ % 10 === 0) {
        return void signal!.addEventListener("abort", releaseConnection);
      }
      await sleepFor(1);
      releaseConnection();
      return createValueResponse("value");
    };
    const { client, runUntilSettled } = createFakeNetwork(t, respond, { endpoints: listEndpoints(1) });
    const reads = Array.from({ length: readCount }, () => client.get("key", { timeoutMs: 2000 }));
    const results = await runUntilSettled(Promise.allSettled(reads));
    const failureCount = results.filter(({ status }) => status === "rejected").length;
    if (readCount === 2000) {
      expectFailure(t, "bug-hedges-wait-for-connections", failureCount > 0);
    }
    assert.equal(failureCount, 0);
  });
}

test("slow reads through one URL keep their first attempts if no connection limit applies", async (t) => {
  const respond = (_: SentRequest, index: number) =>
    sleepFor(index === 19 ? 1 : 1800).then(() => createValueResponse("value"));
  const { client, runUntilSettled } = createFakeNetwork(t, respond, { endpoints: listEndpoints(1) });
  const reads = Array.from({ length: 20 }, () => client.get("key", { timeoutMs: 2000 }));
  await assert.doesNotReject(runUntilSettled(Promise.all(reads)));
});

test("a read hedges around a slow download of under 32 KiB", async (t) => {
  const [slowLink, fastLink] = [createLink(175), createLink(20)];
  const { client, runUntilSettled } = createFakeNetwork(t, (request, index) =>
    sendPackets(request, index === 0 ? slowLink : fastLink, 21),
  );
  assert.ok(await runUntilSettled(client.get("key", { timeoutMs: 2000 })));
});

test("a download that takes 3.7 s of a slow link is not duplicated", async (t) => {
  const link = createLink(175);
  const { client, runUntilSettled } = createFakeNetwork(t, (request) => sendPackets(request, link, 21));
  assert.ok(await runUntilSettled(client.get("key", { timeoutMs: 3800 })));
});

for (const [name, readCount, slowCount, packetCount, packetDurationMs, timeoutMs, maxLatencyMs = timeoutMs] of [
  ["concurrent reads hedge around slow downloads", 8, 8, 21, 175, 2000],
  ["a read of 29 KB hedges around two slow downloads", 1, 2, 21, 175, 2000],
  ["a read of 100 KB hedges around two slow downloads", 1, 2, 72, 175, 2000],
  ["a read of 1 MiB hedges around two slow downloads", 1, 2, 748, 8, 2000],
  ["a read hedges around three slow downloads", 1, 3, 72, 175, 4000],
  ["a read with the default timeout hedges around a slow download within 2 s", 1, 1, 21, 175, 5000, 2000],
] as const) {
  test(name, async (t) => {
    const respond = (request: SentRequest, index: number) =>
      sendPackets(request, index < slowCount ? createLink(packetDurationMs) : async () => {}, packetCount);
    const { client, runUntilSettled } = createFakeNetwork(t, respond, { endpoints: listEndpoints(10) });
    await runUntilSettled(Promise.all(Array.from({ length: readCount }, () => client.get("key", { timeoutMs }))));
    assert.ok(Date.now() <= maxLatencyMs, `the reads took ${Date.now()} ms`);
  });
}

test("saturated nodes cause one duplicate of a download", async (t) => {
  const respond = (request: SentRequest) => sendPackets(request, createLink(50), 72);
  const { client, runUntilSettled } = createFakeNetwork(t, respond, { endpoints: listEndpoints(10) });
  await runUntilSettled(client.get("key"));
  assert.equal(client.getCounters().hedges, 1);
});

for (const [readCount, packetCount, maxHedgeCount, packetDurationMs] of [
  [1, 43, 1, 88],
  [1, 748, 1, 11],
  [16, 18, 4, 11],
] as const) {
  test(`a slow link causes few duplicates of ${readCount} reads of ${packetCount} packets`, async (t) => {
    const link = createLink(packetDurationMs);
    const respond = (request: SentRequest) => sendPackets(request, link, packetCount);
    const { client, runUntilSettled } = createFakeNetwork(t, respond, { endpoints: listEndpoints(10) });
    await runUntilSettled(
      Promise.all(Array.from({ length: readCount }, () => client.get("key", { timeoutMs: 10_000 }))),
    );
    assert.ok(client.getCounters().hedges <= maxHedgeCount, `${client.getCounters().hedges} hedges`);
  });
}

for (const [urlCount, writeCount, size] of [
  [10, 12, 60_000],
  [10, 12, 66_000],
  [1, 12, 60_000],
  [10, 80, 10_000],
] as const) {
  test(`${writeCount} writes of ${size} bytes to ${urlCount} URLs are saved over 1 Mbit/s`, async (t) => {
    const transferPacket = createLink(12);
    // An aborted body still crosses the link, as one does that is in a socket's buffer.
    const respond = async ({ method }: SentRequest) => {
      if (method !== "PUT") {
        return createOutcomeResponse("failed");
      }
      for (let offset = PACKET_SIZE; offset <= size; offset += PACKET_SIZE) {
        await transferPacket();
      }
      return createOutcomeResponse("saved", "9");
    };
    await checkWrites(createFakeNetwork(t, respond, { endpoints: listEndpoints(urlCount) }), writeCount, size, 9000);
  });
}

for (const hasLoadBalancer of [false, true]) {
  const target = hasLoadBalancer ? "a load balancer" : "an endpoint list";
  test(`consecutive writes of 60000 bytes to ${target} are saved over 128 kbit/s`, async (t) => {
    const [size, transferPacket, receivedSizes] = [60_000, createLink(88), new Map<string | null, number>()];
    const respond = async ({ method, url, headers }: SentRequest) => {
      if (method === "HEAD") {
        // A load balancer sends the probe to a node without the upload.
        const receivedSize = hasLoadBalancer ? undefined : receivedSizes.get(url.searchParams.get("upload"));
        return new Response(null, { headers: receivedSize ? { "Shiftkv-Received-Size": `${receivedSize}` } : {} });
      }
      if (method !== "PUT") {
        return createOutcomeResponse("failed");
      }
      for (let offset = PACKET_SIZE; offset <= size; offset += PACKET_SIZE) {
        await transferPacket();
        receivedSizes.set(headers.get("Shiftkv-Request-Id"), offset);
      }
      return createOutcomeResponse("saved", "9");
    };
    const endpoints = listEndpoints(hasLoadBalancer ? 1 : 10);
    const { client, runUntilSettled } = createFakeNetwork(t, respond, { endpoints });
    let failureCount = 0;
    for (let index = 0; index < 3; index++) {
      await runUntilSettled(client.put("key", new Uint8Array(size))).catch(() => failureCount++);
    }
    assert.equal(failureCount, 0);
  });
}

test("concurrent writes on a fast link hedge after their first attempts and one hedge are lost", (t) =>
  checkWrites(createNetworkWithLostUploads(t, 10, 25), 24, 60_000, 5000));

for (const [size, lostCount] of [
  [20_000, 5],
  [100_000, 3],
  [250_000, 2],
] as const) {
  test(`a write of ${size} bytes through one URL is saved after ${lostCount} lost uploads`, (t) =>
    checkWrites(createNetworkWithLostUploads(t, 1, lostCount), 1, size, 13_000));
}
