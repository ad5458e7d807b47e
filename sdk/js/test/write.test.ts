import assert from "node:assert/strict";
import { test } from "node:test";
import { createWriteId, MAX_VALUE_SIZE, type WriteOptions } from "@jorvik-press/shiftkv";
import { createFakeNetwork, createOutcomeResponse, createProblemResponse, sleepFor } from "./support/fake-network.js";

type Responder = () => Response | undefined | Promise<Response>;

const dropRequest: Responder = () => undefined;
const resetConnection: Responder = () =>
  Promise.reject(new TypeError("fetch failed", { cause: { code: "ECONNRESET" } }));
const refuseConnection: Responder = () =>
  Promise.reject(new TypeError("fetch failed", { cause: { code: "ECONNREFUSED" } }));
const refuseToken: Responder = () => createProblemResponse(401, "unauthenticated", "not_attempted");
const refuseWriteId: Responder = () => createProblemResponse(400, "invalid-write-id", "not_attempted");
const reportSaved: Responder = () => createOutcomeResponse("saved", "9");

interface OutcomeCase {
  name: string;
  /** The responses to successive write attempts. The last one repeats. */
  writes: Responder[];
  resolve?: Responder;
  options?: WriteOptions;
  expected: { outcome: "saved" } | { outcome: "failed" | "unknown"; code: string };
}

const outcomeCases: OutcomeCase[] = [
  { name: "a hedge is saved", writes: [dropRequest, resetConnection, reportSaved], expected: { outcome: "saved" } },
  {
    name: "a precondition does not hold",
    writes: [() => createProblemResponse(412, "precondition-failed", "failed")],
    expected: { outcome: "failed", code: "precondition-failed" },
  },
  { name: "every node is unresponsive", writes: [dropRequest], expected: { outcome: "unknown", code: "timeout" } },
  { name: "resolving finds it saved", writes: [dropRequest], resolve: reportSaved, expected: { outcome: "saved" } },
  {
    name: "resolving cancels it",
    writes: [() => createProblemResponse(504, "outcome-unknown", "unknown")],
    resolve: () => createOutcomeResponse("failed"),
    expected: { outcome: "failed", code: "timeout" },
  },
  {
    name: "resolving finds a false precondition",
    writes: [dropRequest],
    resolve: () => Response.json({ outcome: "failed", is_conflict: true }, createOutcomeResponse("failed")),
    expected: { outcome: "failed", code: "precondition-failed" },
  },
  {
    name: "a proxy answers 200",
    writes: [() => new Response("ok")],
    expected: { outcome: "unknown", code: "timeout" },
  },
  {
    name: "the ID has expired",
    writes: [() => createProblemResponse(410, "write-id-expired", "expired")],
    expected: { outcome: "unknown", code: "write-id-expired" },
  },
  {
    name: "the ID belongs to another request",
    writes: [() => createProblemResponse(422, "write-id-reused", "not_attempted")],
    resolve: reportSaved,
    expected: { outcome: "unknown", code: "write-id-reused" },
  },
  {
    name: "a refusal may hide a resend",
    writes: [refuseToken],
    resolve: refuseToken,
    expected: { outcome: "unknown", code: "unauthenticated" },
  },
  {
    name: "a refused connection may hide a resend",
    writes: [refuseConnection],
    resolve: refuseConnection,
    expected: { outcome: "unknown", code: "timeout" },
  },
  {
    name: "a refusal follows a lost reply",
    writes: [resetConnection, refuseToken],
    resolve: refuseToken,
    expected: { outcome: "unknown", code: "unauthenticated" },
  },
  {
    name: "an earlier call may have sent the ID",
    writes: [refuseToken],
    resolve: refuseToken,
    options: { writeId: createWriteId() },
    expected: { outcome: "unknown", code: "unauthenticated" },
  },
  {
    name: "a slow attempt is saved after a refusal",
    writes: [() => sleepFor(1500).then(() => createOutcomeResponse("saved", "9")), refuseToken],
    resolve: refuseToken,
    expected: { outcome: "saved" },
  },
  {
    name: "one node's clock refuses an ID that another accepted",
    writes: [resetConnection, refuseWriteId],
    resolve: reportSaved,
    expected: { outcome: "saved" },
  },
];

test("the error of an expired ID has the node's description", async (t) => {
  const { client, runUntilSettled } = createFakeNetwork(t, () =>
    createProblemResponse(410, "write-id-expired", "expired"),
  );
  await assert.rejects(runUntilSettled(client.put("key", "value")), { message: /HTTP 410/ });
});

for (const { name, writes, resolve = dropRequest, options, expected } of outcomeCases) {
  test(`the outcome is ${expected.outcome} if ${name}`, async (t) => {
    const { client, requests, runUntilSettled } = createFakeNetwork(t, ({ method }, index) =>
      method === "PUT" ? writes[Math.min(index, writes.length - 1)]!() : resolve(),
    );
    const write = runUntilSettled(client.put("key", "value", { timeoutMs: 5000, ...options }));
    const writeId = requests[0]!.headers.get("Idempotency-Key");
    if (expected.outcome === "saved") {
      assert.deepEqual(await write, { outcome: "saved", version: 9n, writeId });
    } else {
      await assert.rejects(write, { name: "WriteError", writeId, ...expected });
    }
    for (const { method, headers, init } of requests) {
      const sentId =
        method === "PUT"
          ? headers.get("Idempotency-Key")
          : JSON.parse(Buffer.from(init.body as Uint8Array).toString()).write_id;
      assert.equal(sentId, writeId);
    }
  });
}

test("a hedge sends the value that put was called with", async (t) => {
  const { client, requests, runUntilSettled } = createFakeNetwork(t, (_, index) => (index ? reportSaved() : undefined));
  const value = Buffer.from([1, 2]);
  const write = client.put("key", value);
  value.fill(0);
  await runUntilSettled(write);
  assert.deepEqual(requests[1]!.init.body, Uint8Array.of(1, 2));
});

test("shard-full delays the write by its Retry-After", async (t) => {
  const { client, requests, runUntilSettled } = createFakeNetwork(t, (_, index) =>
    index ? reportSaved() : createProblemResponse(503, "shard-full", "not_attempted", { "Retry-After": "2" }),
  );
  await runUntilSettled(client.put("key", "value"));
  assert.deepEqual(
    requests.map((request) => request.time),
    [0, 2000],
  );
});

test("an aborted write is failed only if nothing was sent", async (t) => {
  const { client, runUntilSettled } = createFakeNetwork(t, dropRequest);
  const controller = new AbortController();
  const write = client.delete("key", { signal: controller.signal });
  controller.abort();
  await assert.rejects(runUntilSettled(write), { outcome: "unknown", code: "aborted" });
  await assert.rejects(client.delete("key", { signal: controller.signal }), { outcome: "failed", code: "aborted" });
});

test("an invalid write fails without a request", async (t) => {
  const { client, requests } = createFakeNetwork(t, dropRequest);
  await assert.rejects(client.put("key", new Uint8Array(MAX_VALUE_SIZE + 1)), {
    outcome: "failed",
    code: "body-too-large",
  });
  await assert.rejects(client.put("key", "", { ifVersion: 0n }), { outcome: "failed", code: "invalid-precondition" });
  await assert.rejects(client.resolve("key", crypto.randomUUID()), { outcome: "unknown", code: "invalid-write-id" });
  await assert.rejects(client.put("key", "a\ud800"), { outcome: "failed", code: "invalid-value" });
  assert.equal(requests.length, 0);
});

test("write IDs are distinct UUIDv7s with the current time", (t) => {
  t.mock.method(Date, "now", () => 0x017f22e279b0);
  const writeIds = new Set(Array.from({ length: 1000 }, createWriteId));
  assert.equal(writeIds.size, 1000);
  writeIds.forEach((writeId) => assert.match(writeId, /^017f22e2-79b0-7[\da-f]{3}-[89ab][\da-f]{3}-[\da-f]{12}$/));
});

test("a caller's write ID that resolves as saved is confirmed by the write itself", async (t) => {
  const responses = [
    createProblemResponse(401, "unauthenticated", "not_attempted"),
    createOutcomeResponse("saved", "7"),
    createProblemResponse(422, "write-id-reused", "failed"),
  ];
  const { client, runUntilSettled } = createFakeNetwork(t, (_, index) => responses[index]);
  const writeId = "01900000-0000-7000-8000-000000000000";
  await assert.rejects(runUntilSettled(client.put("key", "v", { writeId })), {
    outcome: "unknown",
    code: "write-id-reused",
  });
});

for (const [name, writeId] of [
  ["another", createWriteId()],
  ["no", undefined],
]) {
  test(`a response with ${name} write ID makes the outcome unknown`, async (t) => {
    const { client, runUntilSettled } = createFakeNetwork(t, ({ method }) =>
      method === "PUT"
        ? Response.json({ outcome: "saved", version: "9", write_id: writeId })
        : createOutcomeResponse("failed"),
    );
    await assert.rejects(runUntilSettled(client.put("key", "value")), {
      outcome: "unknown",
      code: "unexpected-response",
    });
  });
}

test("a write states its length and repeats its ID", async (t) => {
  const { client, requests, runUntilSettled } = createFakeNetwork(t, reportSaved);
  const { writeId } = await runUntilSettled(client.put("key", "é"));
  assert.deepEqual(
    [requests[0]!.headers.get("Shiftkv-Size"), requests[0]!.url.search],
    ["2", `?write_id=${writeId}&key=key`],
  );
});

test("a deletion allows a recreation only with the option", async (t) => {
  const { client, requests, runUntilSettled } = createFakeNetwork(t, reportSaved);
  await runUntilSettled(client.delete("key"));
  await runUntilSettled(client.delete("key", { allowRecreation: true }));
  assert.deepEqual(
    requests.map(({ headers }) => headers.get("Shiftkv-Allow-Recreation")),
    [null, "true"],
  );
});
