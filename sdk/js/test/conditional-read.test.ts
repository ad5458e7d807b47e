import assert from "node:assert/strict";
import { test } from "node:test";
import { Client } from "@jorvik-press/shiftkv";
import { CLUSTER_ID } from "./support/fake-network.js";
import { startHTTPServer } from "./support/http-server.js";

test("in Node.js, getIfChanged sends If-None-Match and keeps its connection", async (t) => {
  const requests = new Set<string>();
  const node = await startHTTPServer(({ method, url, headers }, response) => {
    const parameters = new URL(url!, "http://node.test").searchParams;
    requests.add(`${method} ${headers.connection} ${headers["if-none-match"]} ${parameters.get("known_version")}`);
    response.writeHead(headers["if-none-match"] === '"7"' ? 304 : 200, {
      "Shiftkv-Cluster-Id": CLUSTER_ID,
      "Shiftkv-Request-Id": parameters.get("request_id") ?? "",
      "Shiftkv-Size": 1,
      ETag: '"7"',
    });
    response.end("v");
  });
  t.after(node.stop);
  const client = new Client({ endpoints: [node.url] });
  t.after(() => client.close());
  const options = { timeoutMs: 60_000 };
  assert.equal(await client.getIfChanged("key", 7n, options), "not-modified");
  assert.deepEqual(await client.getIfChanged("key", 6n, options), { value: Uint8Array.of(118), version: 7n });
  assert.deepEqual([...requests], ['GET keep-alive "7" null', 'GET keep-alive "6" null']);
});

test("getIfChanged recognizes its version if a proxy removes If-None-Match", async (t) => {
  const node = await startHTTPServer(({ url }, response) => {
    response.writeHead(200, {
      "Shiftkv-Cluster-Id": CLUSTER_ID,
      "Shiftkv-Request-Id": new URL(url!, "http://node.test").searchParams.get("request_id") ?? "",
      "Shiftkv-Size": 1,
      ETag: '"7"',
    });
    response.end("v");
  });
  t.after(node.stop);
  const client = new Client({ endpoints: [node.url] });
  t.after(() => client.close());
  assert.equal(await client.getIfChanged("key", 7n, { timeoutMs: 60_000 }), "not-modified");
});
