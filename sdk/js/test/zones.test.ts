import assert from "node:assert/strict";
import { test } from "node:test";
import { Client } from "@jorvik-press/shiftkv";
import { createFakeNetwork, createList, createValueResponse, sleepFor } from "./support/fake-network.js";

test("a client prefers the nearest zone that answers", async (t) => {
  const roundTrips: Record<string, number> = { a: 150, b: 5, c: 30 };
  const zones = Object.keys(roundTrips).map((zone) => [`https://${zone}{1..100}.test`]);
  let blockedZone = "";
  const { client, runUntilSettled } = createFakeNetwork(
    t,
    ({ url: { host } }) =>
      host[0] === blockedZone ? undefined : sleepFor(roundTrips[host[0]!]!).then(() => createValueResponse("v")),
    { endpoints: { ...createList(1, ...zones.flat()), zones }, disableEndpointRefresh: true },
  );
  const latencies = [];
  for (blockedZone of ["", "b", ""]) {
    let startedAt = 0;
    for (let index = 0; index < 30; index++) {
      startedAt = await runUntilSettled(sleepFor(500).then(Date.now));
      await runUntilSettled(client.get("key", { timeoutMs: 2000 }));
    }
    latencies.push(Date.now() - startedAt);
  }
  assert.deepEqual(latencies, [5, 30, 5]);
});

test("invalid zones are refused", () => {
  for (const zones of ["a", ["https://a.test"], [["a.test"]], [["https://a{1..60000}"], ["https://b{1..60000}"]]]) {
    assert.throws(
      () => new Client({ endpoints: { ...createList(1, "https://a.test"), zones: zones as never } }),
      TypeError,
    );
  }
});

test("a browser's first read opens one spare, which its hedge uses", async (t) => {
  Object.assign(globalThis, { location: {} });
  t.after(() => Reflect.deleteProperty(globalThis, "location"));
  const { client, requests, runUntilSettled } = createFakeNetwork(t, (_, index) =>
    index === 0 || index === 3 ? undefined : createValueResponse("v"),
  );
  await runUntilSettled(client.get("key"));
  await runUntilSettled(client.get("key"));
  assert.deepEqual(
    requests.map(({ time, method }) => `${time} ${method}`),
    ["0 GET", "150 HEAD", "280 GET", "280 GET", "330 GET"],
  );
  assert.equal(requests[1]!.url.host, requests[2]!.url.host);
});
