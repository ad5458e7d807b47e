import assert from "node:assert/strict";
import { test } from "node:test";
import {
  CLUSTER_ID,
  createFakeNetwork,
  createOutcomeResponse,
  createProblemResponse,
  createValueResponse,
  listEndpoints,
  sleepFor,
} from "./support/fake-network.js";

const OTHER_CLUSTER = { "Shiftkv-Cluster-Id": "f".repeat(32) };

const responseFactories = {
  value: () => createValueResponse("wrong"),
  absence: () => createProblemResponse(404, "not-found"),
  "saved write": () => createOutcomeResponse("saved", "7"),
  "failed write": () => createProblemResponse(412, "precondition-failed", "failed"),
};

for (const [name, createResponse] of Object.entries(responseFactories)) {
  for (const [header, value] of Object.entries({ ...OTHER_CLUSTER, "Shiftkv-Request-Id": "other" })) {
    test(`${name} with another ${header} is no answer`, async (t) => {
      const { client, runUntilSettled } = createFakeNetwork(
        t,
        () => {
          const response = createResponse();
          response.headers.set(header, value);
          return response;
        },
        { clusterId: undefined, token: `skv_${CLUSTER_ID}_SECRET` },
      );
      await assert.rejects(runUntilSettled(client.get("key", { timeoutMs: 200 })), { code: "timeout" });
      await assert.rejects(runUntilSettled(client.put("key", "", { timeoutMs: 200 })), { outcome: "unknown" });
    });
  }
}

for (const endpointCount of [2, 3]) {
  test(`a client with ${endpointCount} endpoints and no cluster ID takes no answer from a reused address`, async (t) => {
    t.mock.method(Math, "random", () => 0);
    const { client, requests, runUntilSettled } = createFakeNetwork(
      t,
      ({ url, method }) =>
        url.host === "node-0.test"
          ? createValueResponse("", "1", OTHER_CLUSTER)
          : sleepFor(10).then(() => (method === "PUT" ? createOutcomeResponse("saved", "9") : createValueResponse(""))),
      { clusterId: undefined, endpoints: listEndpoints(endpointCount) },
    );
    if (endpointCount === 2) {
      return assert.rejects(runUntilSettled(client.get("key")), /set clusterId/);
    }
    assert.equal((await runUntilSettled(client.get("key")))?.version, 7n);
    await runUntilSettled(client.put("key", ""));
    assert.equal(requests.at(-1)?.headers.get("Shiftkv-Cluster-Id"), CLUSTER_ID);
  });
}

test("a truncated value is no answer, and a weak entity tag is one", async (t) => {
  let headers: object = { "Shiftkv-Size": "6" };
  const { client, runUntilSettled } = createFakeNetwork(t, () => createValueResponse("value", "7", headers));
  await assert.rejects(runUntilSettled(client.get("key", { timeoutMs: 200 })), { code: "timeout" });
  headers = { ETag: 'W/"8"' };
  assert.equal((await runUntilSettled(client.get("key")))?.version, 8n);
  headers = { ETag: '"9-gzip"' };
  assert.equal((await runUntilSettled(client.get("key")))?.version, 9n);
});

test("a version that was rounded to a number is refused", async (t) => {
  const { client } = createFakeNetwork(t, () => undefined);
  const ifVersion = (2 ** 60) as unknown as bigint;
  await assert.rejects(client.put("key", "", { ifVersion }), { code: "invalid-precondition", outcome: "failed" });
});

test("a batch whose length differs from Shiftkv-Size is repeated", async (t) => {
  const { client, runUntilSettled } = createFakeNetwork(t, (_, index) => {
    const body = JSON.stringify({ results: [{ key: "key", status: 200, version: `${index + 1}`, value: "" }] });
    return new Response(body, { headers: { "Shiftkv-Size": `${body.length + (index ? 0 : 1)}` } });
  });
  assert.equal((await runUntilSettled(client.getMany(["key"])))[0]?.version, 2n);
});

test("a client with no cluster ID asks further endpoints if most of its sample is blocked", async (t) => {
  let requestCount = 0;
  const { client, runUntilSettled } = createFakeNetwork(
    t,
    () => (++requestCount <= 5 ? undefined : createValueResponse("")),
    { clusterId: undefined, endpoints: listEndpoints(50) },
  );
  assert.equal((await runUntilSettled(client.get("key", { timeoutMs: 2000 })))?.version, 7n);
});
