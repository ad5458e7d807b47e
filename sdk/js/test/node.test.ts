import assert from "node:assert/strict";
import { after, before, describe, test } from "node:test";
import { Client } from "@jorvik-press/shiftkv";
import { contractChecks, runContractCheck } from "./support/contract.js";
import { startDevCluster, type DevCluster } from "./support/dev-cluster.js";
import { startResettingNode } from "./support/http-server.js";
import { runProgram } from "./support/programs.js";

describe("Node.js with a cluster of 3 nodes", () => {
  let cluster: DevCluster;
  before(async () => (cluster = await startDevCluster(3)));
  after(() => cluster.stop());

  for (const name of Object.keys(contractChecks)) {
    test(name, () => runContractCheck(name, { endpoints: cluster.endpoints, token: cluster.token }));
  }

  test("refreshEndpoints learns every node", async () => {
    const client = new Client({ endpoints: cluster.endpoints.slice(0, 1) });
    await client.refreshEndpoints();
    assert.deepEqual(client.getEndpoints().sort(), cluster.endpoints);
  });

  test("a write with an unknown token fails", async () => {
    const client = new Client({ endpoints: cluster.endpoints, token: "wrong", fetchSendsOnce: true });
    await assert.rejects(client.put("refused", "value"), { outcome: "failed", code: "unauthenticated" });
    assert.equal(await client.get("refused"), undefined);
  });

  test("the example program publishes and verifies", async () => {
    const output = await runProgram(process.execPath, ["build/examples/publish-and-verify.js", cluster.clusterFile]);
    assert.match(output, /published version \d+n\nverified .*Election results/s);
  });
});

test("the fetch of Node.js does not resend after a reset, as fetchSendsOnce requires", async (t) => {
  const node = await startResettingNode();
  t.after(node.stop);
  const client = new Client({ endpoints: [node.url], token: "secret", fetchSendsOnce: true });
  await client.put("key", "1");
  // The connection returns to the pool one turn of the event loop after its response.
  await new Promise(setImmediate);
  await assert.rejects(client.put("key", "2"), { outcome: "unknown", code: "unauthenticated" });
  assert.equal(node.writeIds.length, 3);
});
