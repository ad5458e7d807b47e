import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { MAX_VALUE_SIZE } from "@jorvik-press/shiftkv";
import {
  createFakeNetwork,
  createOutcomeResponse,
  createValueResponse,
  listEndpoints,
  sleepFor,
  type SentRequest,
} from "./support/fake-network.js";

type Responder = (request: SentRequest) => Response | Promise<Response> | undefined;

/** Gives `respondFaultily` to the node that the client asks first. */
function createNetworkWithFaultyNode(
  t: TestContext,
  nodeCount: number,
  respondFaultily: Responder,
  respond: Responder,
) {
  let faultyHost: string | undefined;
  const handleRequest: Responder = (request) =>
    ((faultyHost ??= request.url.host) === request.url.host ? respondFaultily : respond)(request);
  return createFakeNetwork(t, handleRequest, { endpoints: listEndpoints(nodeCount) });
}

/** Sends `partSize` bytes every 50 ms, until the request is aborted. */
function createSlowResponse({ init }: SentRequest, body: Uint8Array, partSize: number): Response {
  let offset = 0;
  const stream = new ReadableStream({
    async pull(controller) {
      await sleepFor(50);
      init.signal!.throwIfAborted();
      return offset < body.length
        ? controller.enqueue(body.subarray(offset, (offset += partSize)))
        : controller.close();
    },
  });
  return new Response(stream, { headers: { ETag: '"7"', "Shiftkv-Size": `${body.length}` } });
}

test("a read hedges around a slow download", async (t) => {
  const respondAtRate =
    (partSize: number): Responder =>
    (request) =>
      createSlowResponse(request, new Uint8Array(MAX_VALUE_SIZE), partSize);
  const { client, runUntilSettled } = createNetworkWithFaultyNode(t, 10, respondAtRate(10_000), respondAtRate(80_000));
  assert.equal((await runUntilSettled(client.get("key", { timeoutMs: 2000 })))?.value.length, MAX_VALUE_SIZE);
});

test("calls with a short timeout leave an unresponsive node", async (t) => {
  const { client, runUntilSettled } = createNetworkWithFaultyNode(
    t,
    1000,
    () => undefined,
    () => createValueResponse(""),
  );
  let failureCount = 0;
  for (let index = 0; index < 10; index++) {
    await runUntilSettled(client.get("key", { timeoutMs: 40 })).catch(() => failureCount++);
  }
  assert.ok(failureCount <= 5, `${failureCount} of 10 reads failed`);
});

test("concurrent uploads hedge around an unresponsive node", async (t) => {
  const respond = () => sleepFor(400).then(() => createOutcomeResponse("saved", "9"));
  const { client, runUntilSettled } = createNetworkWithFaultyNode(
    t,
    3,
    () => undefined,
    (request) => (request.method === "PUT" ? respond() : undefined),
  );
  const runWriter = async () => {
    for (let index = 0; index < 4; index++) {
      assert.equal((await client.put("key", new Uint8Array(MAX_VALUE_SIZE), { timeoutMs: 6000 })).version, 9n);
    }
  };
  await runUntilSettled(Promise.all(Array.from({ length: 64 }, runWriter)));
});

test("the first connection failure after an outage is replaced at once", async (t) => {
  let failureCount = 1000;
  const { client, runUntilSettled } = createFakeNetwork(t, () =>
    failureCount-- > 0 ? Promise.reject(new TypeError("fetch failed")) : createValueResponse(""),
  );
  await runUntilSettled(Promise.allSettled([1, 2, 3].map(() => client.get("key", { timeoutMs: 2000 }))));
  failureCount = 1;
  assert.ok(await runUntilSettled(client.get("key", { timeoutMs: 100 })));
});

test("getMany divides a batch on a link that carries under 1 MiB within the transfer timeout", async (t) => {
  const value = "v".repeat(240_000);
  const { client, runUntilSettled } = createFakeNetwork(t, (request) => {
    const results = request.url.searchParams.getAll("key").map((key) => ({ key, status: 200, version: "7", value }));
    return createSlowResponse(request, Buffer.from(JSON.stringify({ results })), 2500);
  });
  assert.equal((await runUntilSettled(client.getMany(["a", "b", "c", "d"], { timeoutMs: 60_000 }))).length, 4);
});

test("getMany divides a batch that exceeds the transfer timeout", async (t) => {
  const value = "v".repeat(MAX_VALUE_SIZE);
  const { client, runUntilSettled } = createFakeNetwork(t, (request) => {
    const results = request.url.searchParams.getAll("key").map((key) => ({ key, status: 200, version: "7", value }));
    return createSlowResponse(request, Buffer.from(JSON.stringify({ results })), 12_000);
  });
  assert.equal((await runUntilSettled(client.getMany(["a", "b", "c", "d"], { timeoutMs: 60_000 }))).length, 4);
});

test("a large write is saved over a link that needs 8.2 s for one upload", async (t) => {
  let uploadCount = 0;
  const receiveUpload = async ({ init }: SentRequest) => {
    uploadCount++;
    for (let remainingMs = 8200; remainingMs > 0 && !init.signal!.aborted; remainingMs -= 50 / uploadCount) {
      await sleepFor(50);
    }
    uploadCount--;
    init.signal!.throwIfAborted();
    return createOutcomeResponse("saved", "9");
  };
  const { client, runUntilSettled } = createFakeNetwork(
    t,
    (request) => (request.method === "PUT" ? receiveUpload(request) : createOutcomeResponse("failed")),
    { endpoints: listEndpoints(10) },
  );
  assert.equal((await runUntilSettled(client.put("key", new Uint8Array(MAX_VALUE_SIZE)))).version, 9n);
});

test("a hedge of 4 s outlasts a flooded node that answers probes", async (t) => {
  const { client, runUntilSettled } = createFakeNetwork(t, async ({ method }, index) => {
    if (method !== "PUT") {
      return createOutcomeResponse("failed");
    }
    await sleepFor(4000);
    return index === 0 ? undefined : createOutcomeResponse("saved", "9");
  });
  assert.equal((await runUntilSettled(client.put("key", new Uint8Array(MAX_VALUE_SIZE)))).version, 9n);
});

for (const floodedIndex of [0, 1]) {
  test(`an upload of 9 s is kept if the node of attempt ${floodedIndex} is flooded`, async (t) => {
    const uploadIds: (string | null)[] = [];
    const respond = async ({ method, url, init }: SentRequest) => {
      if (method !== "PUT") {
        const index = uploadIds.indexOf(url.searchParams.get("upload"));
        const size = index < 0 ? 0 : index === floodedIndex ? 1000 : 100_000;
        return method === "HEAD" ? new Response(null, { headers: { "Shiftkv-Received-Size": `${size}` } }) : undefined;
      }
      const index = uploadIds.push(new Headers(init.headers).get("Shiftkv-Request-Id")) - 1;
      await sleepFor(9000);
      return index === floodedIndex ? undefined : createOutcomeResponse("saved", "9");
    };
    const { client, runUntilSettled } = createFakeNetwork(t, respond, { endpoints: listEndpoints(10) });
    assert.equal((await runUntilSettled(client.put("key", new Uint8Array(MAX_VALUE_SIZE)))).version, 9n);
  });
}
