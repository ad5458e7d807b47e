import assert from "node:assert/strict";
import { test } from "node:test";
import { Client, type EndpointList } from "@jorvik-press/shiftkv";
import { CLUSTER_ID, createFakeNetwork, createList, createValueResponse, sleepFor } from "./support/fake-network.js";

const SHIPPED = createList(1, "https://node-{0..19}.test");

test("an old list works, is refreshed once in the background, and is saved for the next start", async (t) => {
  const saved = new Map<string, string>();
  const endpointStorage = { getItem: saved.get.bind(saved), setItem: saved.set.bind(saved) };
  let current = createList(5, "https://node-{10..39}.test");
  const { client, requests, runUntilSettled } = createFakeNetwork(
    t,
    ({ url }) =>
      /^node-\d\./.test(url.host)
        ? undefined
        : url.pathname === "/v1/kv"
          ? createValueResponse("v")
          : Response.json(current),
    { endpoints: SHIPPED, endpointStorage },
  );
  for (let readIndex = 0; readIndex < 2; readIndex++) {
    await runUntilSettled(client.get("key", { timeoutMs: 2000 }));
    await runUntilSettled(sleepFor(3000));
  }
  assert.equal(client.getCounters().reads, 3);

  current = createList(4, "https://node-0.test");
  const requestCount = requests.length;
  await runUntilSettled(client.refreshEndpoints());
  assert.equal(requests[requestCount]?.url.searchParams.get("known_version"), "5");
  assert.equal(client.getEndpoints().length, 30);

  const countEndpoints = () => new Client({ endpoints: SHIPPED, endpointStorage }).getEndpoints().length;
  assert.equal(countEndpoints(), 30);
  for (const text of ["{", JSON.stringify({ ...current, cluster_id: "f".repeat(32) })]) {
    saved.set(`shiftkv-endpoints-${CLUSTER_ID}`, text);
    assert.equal(countEndpoints(), 20);
  }
});

test("ranges keep their padding, without the URL.canParse that Safari 16 lacks", (t) => {
  t.mock.method(URL, "canParse", () => assert.fail());
  const client = new Client({ endpoints: createList(1, "https://a{09..10}.test", "https://b:{9..10}", "https://c") });
  assert.deepEqual(client.getEndpoints(), [
    "https://a09.test",
    "https://a10.test",
    "https://b:9",
    "https://b:10",
    "https://c",
  ]);
});

test("an invalid list is a TypeError", () => {
  const patterns = ["https://a{9..1}", "https://a{1..999999999}", "https://a{1..2}{1..2}", "https://", "a:7000"];
  for (const list of [
    null,
    {},
    createList(1),
    { ...SHIPPED, cluster_id: "" },
    ...patterns.map((pattern) => createList(1, pattern)),
  ]) {
    assert.throws(() => new Client({ endpoints: list as EndpointList }), TypeError);
  }
  assert.throws(() => new Client({ endpoints: SHIPPED, clusterId: "f".repeat(32) }), TypeError);
});
