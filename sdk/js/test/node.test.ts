import assert from "node:assert/strict";
import { after, before, describe, test } from "node:test";
import { Client } from "@jorvik-press/shiftkv";
import { contractChecks, runContractCheck } from "./support/contract.js";
import { startDevCluster, type DevCluster } from "./support/dev-cluster.js";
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

  test("a write with an unknown token names that cause", async () => {
    const client = new Client({ endpoints: cluster.endpoints, token: "wrong" });
    await assert.rejects(client.put("refused", "value"), { outcome: "unknown", code: "unauthenticated" });
    assert.equal(await client.get("refused"), undefined);
  });

  test("the example program publishes and verifies", async () => {
    const output = await runProgram(process.execPath, ["build/examples/publish-and-verify.js", cluster.clusterFile]);
    assert.match(output, /published version \d+n\nverified .*Election results/s);
  });
});
