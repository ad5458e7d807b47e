import assert from "node:assert/strict";
import { after, before, describe, test } from "node:test";
import type { Browser, Page } from "puppeteer-core";
import { BROWSER_NAMES, launchBrowser, startPageServer, type BrowserName } from "./support/browser.js";
import { contractChecks } from "./support/contract.js";
import { startTLSCluster } from "./support/dev-cluster.js";
import { startHTTPServer, startResettingNode } from "./support/http-server.js";

// The page defines these globals.
declare const shiftkv: typeof import("@jorvik-press/shiftkv");
declare const contract: typeof import("./support/contract.js");

let cluster: Awaited<ReturnType<typeof startTLSCluster>>;

describe("over https, with 2 of 20 nodes unresponsive", () => {
  before(async () => {
    cluster = await startTLSCluster(20);
    cluster.processes.slice(0, 2).forEach((child) => child.kill("SIGSTOP"));
  });
  after(() => cluster?.stop());
  BROWSER_NAMES.forEach((name) => describe(name, () => defineBrowserTests(name)));
});

function defineBrowserTests(browserName: BrowserName): void {
  let pageServer: Awaited<ReturnType<typeof startPageServer>> | undefined;
  let browser: Browser | undefined;
  let page: Page;
  before(async () => {
    pageServer = await startPageServer();
    browser = await launchBrowser(browserName);
    page = await browser.newPage();
    await page.goto(pageServer.url);
  });
  after(async () => {
    await browser?.close();
    pageServer?.stop();
  });

  test("a refusal of the browser's own resend is unknown, not failed", async (t) => {
    const node = await startResettingNode();
    t.after(node.stop);
    const rejection = await page.evaluate(async (url) => {
      const client = new shiftkv.Client({ endpoints: [url], token: "secret" });
      await client.put("key", "1");
      return contract.describeRejection(client.put("key", "2"));
    }, node.url);
    assert.equal(rejection, "unknown unauthenticated");
    assert.deepEqual(node.writeIds.slice(2), [node.writeIds[1]]);
  });

  test("reads need no preflight, and bypass the HTTP cache", async (t) => {
    const methods: unknown[] = [];
    const node = await startHTTPServer((request, response) => {
      const headers = {
        "Access-Control-Allow-Origin": "*",
        "Access-Control-Expose-Headers": "*",
        "Shiftkv-Cluster-Id": "0".repeat(32),
        "Shiftkv-Request-Id": new URL(request.url!, "http://node.test").searchParams.get("request_id") ?? "",
      };
      const body = "v";
      response
        .writeHead(200, {
          ...headers,
          "Shiftkv-Size": body.length,
          "Cache-Control": "max-age=3600",
          ETag: `"${methods.push(request.method)}"`,
        })
        .end(body);
    });
    t.after(node.stop);
    const isNewer = await page.evaluate(async (url) => {
      const client = new shiftkv.Client({ endpoints: [url], token: "secret" });
      await client.getIfChanged("key", 9n);
      return (await client.get("key"))!.version < (await client.get("key"))!.version;
    }, node.url);
    assert.ok(isNewer, "the second read came from the cache");
    assert.deepEqual(new Set(methods), new Set(["HEAD", "GET"]));
  });

  const getConfig = () => ({ endpoints: cluster.endpoints, token: cluster.token });

  test("every write is saved, and every read by a new client returns it", async (t) => {
    const { latencies, hedgeCount } = await page.evaluate(
      (config) => contract.runWriteReadWorkload(config, 100),
      getConfig(),
    );
    assert.equal(latencies.length, 200);
    assert.ok(hedgeCount > 0, "no read reached an unresponsive node");
    const [median, maximum] = [latencies[100]!, latencies[199]!].map(Math.round);
    t.diagnostic(`200 reads: median ${median} ms, maximum ${maximum} ms, ${hedgeCount} hedges`);
  });

  for (const name of Object.keys(contractChecks)) {
    test(name, () =>
      page.evaluate(({ name, config }) => contract.runContractCheck(name, config), { name, config: getConfig() }),
    );
  }
}
