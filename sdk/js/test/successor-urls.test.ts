// These mirror client/successor_test.go of the Go client.

import assert from "node:assert/strict";
import { test, type TestContext } from "node:test";
import { Client, type ClientConfig, type EndpointList } from "@jorvik-press/shiftkv";
import {
  addBindingHeaders,
  CLUSTER_ID,
  createFakeNetwork,
  createList,
  createProblemResponse,
  createValueResponse,
  listEndpoints,
  sleepFor,
  type SentRequest,
} from "./support/fake-network.js";

const SUCCESSOR_ID = "f".repeat(32);
const PROXY_URL = "https://proxy.test";
const SUCCESSOR_LIST = {
  ...createList(3, "https://new-{1..900}.test"),
  cluster_id: SUCCESSOR_ID,
  predecessors: [CLUSTER_ID],
};

type Node = (request: SentRequest) => Response;

/** The node's value is its cluster ID. A retired one has the list of another cluster. */
function createNode(clusterId: string, list: EndpointList): Node {
  const headers = { "Shiftkv-Cluster-Id": clusterId };
  return ({ url }) =>
    url.pathname === "/v1/endpoints"
      ? Response.json(list, { headers })
      : list.cluster_id === clusterId
        ? createValueResponse(clusterId, "7", headers)
        : createProblemResponse(421, "wrong-cluster", undefined, headers);
}

const predecessor = createNode(CLUSTER_ID, createList(1, ...listEndpoints(10)));
const [retired, successor] = [createNode(CLUSTER_ID, SUCCESSOR_LIST), createNode(SUCCESSOR_ID, SUCCESSOR_LIST)];

/** Only the hosts that start with "proxy" are reachable. All clients share one storage. */
function startProxy(t: TestContext, target: Node) {
  const { runUntilSettled } = createFakeNetwork(t, () => undefined);
  const [items, proxy] = [new Map<string, string>(), { target, watchCount: 0 }];
  const fetch: NonNullable<ClientConfig["fetch"]> = (url, init) =>
    new Promise((resolve, reject) => {
      const request = { time: 0, url: new URL(url), method: init.method!, headers: new Headers(init.headers), init };
      init.signal!.addEventListener("abort", reject);
      if (request.url.host.startsWith("proxy")) {
        proxy.watchCount += Number(request.url.pathname === "/v1/watch");
        resolve(addBindingHeaders(proxy.target(request), request));
      }
    });
  const endpointStorage = { getItem: items.get.bind(items), setItem: items.set.bind(items) };
  const createClient = (config = {}) => new Client({ endpoints: [PROXY_URL], fetch, endpointStorage, ...config });
  const readCluster = (client: Client) =>
    runUntilSettled(client.get("key")).then(
      (item) => new TextDecoder().decode(item!.value),
      () => "none",
    );
  return { proxy, createClient, readCluster, runUntilSettled };
}

for (const isReadBeforeSwitch of [false, true]) {
  test(`a plain URL outlasts a move and a restart; read before the switch: ${isReadBeforeSwitch}`, async (t) => {
    const { proxy, createClient, readCluster, runUntilSettled } = startProxy(t, retired);
    const client = createClient({ clusterId: CLUSTER_ID });
    if (isReadBeforeSwitch) {
      assert.equal(await readCluster(client), "none");
    }
    const follower = createClient({ clusterId: CLUSTER_ID });
    proxy.target = successor;
    assert.equal(await readCluster(client), SUCCESSOR_ID);
    const watch = follower.watch(["a"]);
    await runUntilSettled(sleepFor(100));
    watch.close();
    assert.equal(proxy.watchCount, 1);
    for (const other of [client, follower, createClient({ clusterId: CLUSTER_ID })]) {
      assert.deepEqual([other.getEndpoints(), await readCluster(other)], [[PROXY_URL], SUCCESSOR_ID]);
    }
  });
}

test("a client without a cluster ID remembers the move", async (t) => {
  const { proxy, createClient, readCluster } = startProxy(t, predecessor);
  const client = createClient();
  assert.equal(await readCluster(client), CLUSTER_ID);
  proxy.target = successor;
  assert.equal(await readCluster(client), SUCCESSOR_ID);
  assert.equal(createClient().getClusterId(), SUCCESSOR_ID);
  proxy.target = predecessor;
  for (const endpoints of [[PROXY_URL], ["https://proxy-2.test"], [PROXY_URL, "https://proxy-3.test"]]) {
    assert.equal(await readCluster(createClient({ endpoints })), "none");
  }
});

test("the saved cluster outlasts the reuse of a single URL", async (t) => {
  const { proxy, createClient, readCluster } = startProxy(t, predecessor);
  assert.equal(await readCluster(createClient()), CLUSTER_ID);
  proxy.target = createNode(SUCCESSOR_ID, { ...createList(1, PROXY_URL), cluster_id: SUCCESSOR_ID });
  assert.equal(await readCluster(createClient()), "none");
});

const forgers = { "a successor": successor, "a version": createNode(CLUSTER_ID, createList(99, PROXY_URL)) };
for (const [name, forger] of Object.entries(forgers)) {
  test(`one address cannot replace the list with ${name}`, async (t) => {
    let forgingHost: string | undefined;
    const { client, runUntilSettled } = createFakeNetwork(
      t,
      (request) => ((forgingHost ??= request.url.host) === request.url.host ? forger : predecessor)(request),
      { endpoints: listEndpoints(10) },
    );
    await runUntilSettled(client.refreshEndpoints());
    await runUntilSettled(sleepFor(3000));
    assert.deepEqual([client.getClusterId(), client.getEndpoints()], [CLUSTER_ID, listEndpoints(10)]);
  });
}

test("one address moves a client whose cluster is silent", async (t) => {
  const { createClient, readCluster } = startProxy(t, successor);
  const client = createClient({ endpoints: [PROXY_URL, ...listEndpoints(4)], clusterId: CLUSTER_ID });
  assert.equal(await readCluster(client), SUCCESSOR_ID);
});
