import assert from "node:assert/strict";
import { writeFile } from "node:fs/promises";
import { join } from "node:path";
import { test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { Client, createWriteId, type EndpointList } from "@jorvik-press/shiftkv";
import { type DevCluster, startDevCluster } from "./support/dev-cluster.js";
import { runProgram } from "./support/programs.js";

const runCommand = (cluster: DevCluster, ...parameters: string[]) =>
  runProgram(cluster.executable, [...parameters, `--cluster=${cluster.clusterFile}`]);

async function readName(client: Client): Promise<string> {
  return new TextDecoder().decode((await client.get("name"))?.value);
}

test("a client moves to a successor, and never goes back", async (t) => {
  const [old, successor] = [await startDevCluster(1), await startDevCluster(1)];
  t.after(() => Promise.all([old.stop(), successor.stop()]));
  const getPath = (name: string) => join(old.directory, name);
  const shipped: EndpointList = JSON.parse(await runCommand(old, "endpoints", "export"));
  const publisher = new Client({ endpoints: shipped, token: old.token, disableEndpointRefresh: true });
  const follower = new Client({ endpoints: shipped, disableEndpointRefresh: true });
  t.after(() => follower.close());
  const { version } = await publisher.put("name", "old");
  await runCommand(old, "backup", "create", getPath("backup"), "--signing-key", getPath("backup.key"));
  await runCommand(successor, "backup", "restore", getPath("backup"), "--verification-key", getPath("backup.key"));
  await runCommand(successor, "put", "name", "new");
  const earlierId = createWriteId();
  const watch = follower.watch(["name"]);

  const items = new Map<string, string>();
  const endpointStorage = { getItem: items.get.bind(items), setItem: items.set.bind(items) };
  const endpoints = { ...shipped, urls: [...old.endpoints, ...successor.endpoints] };
  const startApp = () => new Client({ endpoints, endpointStorage, disableEndpointRefresh: true });
  for (let count = 0; count < 10; count++) {
    assert.equal(await readName(startApp()), "old");
  }
  await writeFile(getPath("successor"), await runCommand(successor, "cluster", "succeed", shipped.cluster_id));
  const otherTab = new Client({
    endpoints: { ...shipped, digest: "1" },
    endpointStorage,
    disableEndpointRefresh: true,
  });
  let app = startApp();
  while ((await readName(app)) === "old") {
    app = startApp();
  }
  await otherTab.refreshEndpoints();
  for (let count = 0; count < 10; count++) {
    assert.deepEqual([await readName(app), await readName(startApp())], ["new", "new"]);
  }

  // The old cluster could have saved an earlier transmission of the attempt that gets 421.
  const token = (await runCommand(old, "token", "create", "--role=write")).trim();
  await runCommand(old, "token", "export", getPath("tokens"));
  await runCommand(successor, "token", "import", "--accept-later-revocations", getPath("tokens"));
  const movingClient = new Client({ endpoints: successor.endpoints, token });
  await assert.rejects(movingClient.put("name", "stale", { ifVersion: version }), { outcome: "unknown" });
  await setTimeout(2); // The time of the next write ID must follow the move.
  await assert.rejects(movingClient.put("name", "stale", { ifVersion: version }), { outcome: "failed" });
  // An earlier process may have sent a caller's ID to the old cluster.
  const repetition = movingClient.put("name", "stale", { ifVersion: version, writeId: createWriteId() });
  await assert.rejects(repetition, { outcome: "unknown" });

  await runCommand(old, "cluster", "retire", "--accept-data-loss", getPath("successor"));
  await runCommand(old, "token", "export", getPath("tokens"));
  await runCommand(successor, "token", "import", getPath("tokens"));
  assert.equal(await readName(publisher), "new");
  assert.notEqual(publisher.getClusterId(), shipped.cluster_id);
  await assert.rejects(publisher.resolve("name", earlierId), { outcome: "unknown", code: "cluster-changed" });
  await setTimeout(2); // The time of the next write ID must follow the move.
  for (const client of [publisher, new Client({ endpoints: successor.endpoints, token: old.token })]) {
    await assert.rejects(client.put("name", "stale", { ifVersion: version }), { code: "precondition-failed" });
  }
  for await (const { changes } of watch) {
    if (new TextDecoder().decode(changes[0]?.item?.value) === "new") {
      return;
    }
  }
  assert.fail("the watch has ended");
});
