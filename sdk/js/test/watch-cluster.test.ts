import assert from "node:assert/strict";
import { spawn } from "node:child_process";
import { createInterface } from "node:readline";
import { after, before, describe, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { Client, type ClientConfig } from "@jorvik-press/shiftkv";
import type { Browser, Page } from "puppeteer-core";
import { BROWSER_NAMES, launchBrowser, startPageServer } from "./support/browser.js";
import { runContractCheck, WATCH_CHECK_NAME } from "./support/contract.js";
import { startDevCluster, startTLSCluster, type DevCluster } from "./support/dev-cluster.js";
import { startNginx } from "./support/nginx.js";

// The page defines these globals.
declare const shiftkv: typeof import("@jorvik-press/shiftkv");
declare const contract: typeof import("./support/contract.js");

const NODE_COUNT = 3;
const MARKUP = `<img src=x onerror="document.title='injected'"> 51 % für Ådne`;

let plainCluster: DevCluster;
let tlsCluster: Awaited<ReturnType<typeof startTLSCluster>>;
let nginx: Awaited<ReturnType<typeof startNginx>>;
const browsers = new Map<string, Browser>();

before(async () => {
  plainCluster = await startDevCluster(NODE_COUNT);
  tlsCluster = await startTLSCluster(NODE_COUNT);
  nginx = await startNginx(plainCluster.endpoints[0]!);
  for (const name of BROWSER_NAMES) {
    browsers.set(name, await launchBrowser(name));
  }
});
after(async () => {
  await Promise.all([...browsers.values()].map((browser) => browser.close()));
  await Promise.all([nginx?.stop(), plainCluster?.stop(), tlsCluster?.stop()]);
});

describe("through nginx", { concurrency: true }, () => {
  test("Node.js follows keys", () =>
    runContractCheck(WATCH_CHECK_NAME, { endpoints: [nginx.url], token: plainCluster.token }));

  test("curl prints each event when it is sent", async (t) => {
    const curl = spawn("curl", [
      "--silent",
      "--no-buffer",
      "--noproxy",
      "*",
      "--max-time",
      "20",
      `${nginx.url}/v1/watch?key=curl`,
    ]);
    t.after(() => curl.kill());
    const [writer, lines] = [
      new Client({ endpoints: plainCluster.endpoints, token: plainCluster.token }),
      [] as string[],
    ];
    for await (const line of createInterface(curl.stdout)) {
      if (lines.push(line) && line === "event: current" && lines.indexOf(line) === lines.length - 1) {
        await writer.put("curl", "first");
      } else if (line.includes("first")) {
        break;
      }
    }
    assert.match(
      lines.join("\n"),
      /^event: change\ndata: .*"status":404.*event: current.*event: change\ndata: .*"value":"first"/s,
    );
  });

  test("a watch behind a buffering proxy is disconnected", async () => {
    const watch = new Client({ endpoints: [`${nginx.url}/buffered`] }).watch(["buffered"]);
    const updates = watch[Symbol.asyncIterator]();
    assert.equal((await updates.next()).value!.status, "disconnected");
    await updates.return();
  });
});

/** The configuration of a client, and the process ID of each node by its URL. */
function describeCluster(protocol: string): { config: ClientConfig; processIds: Map<string, number> } {
  const { endpoints, token, processIds } = protocol === "HTTP/2" ? tlsCluster : plainCluster;
  return { config: { endpoints, token }, processIds };
}

async function waitForResults(page: Page, expectedStatus: string, ...expectedValues: string[]) {
  const expected = JSON.stringify([expectedStatus, ...expectedValues]);
  const getResults = () =>
    page.evaluate(() => {
      const values = Array.from(document.querySelectorAll("td"), (cell) => cell.textContent);
      return JSON.stringify([document.querySelector<HTMLElement>("#status")!.dataset.status, ...values]);
    });
  for (const deadline = Date.now() + 30_000; Date.now() < deadline && (await getResults()) !== expected;) {
    await setTimeout(20);
  }
  assert.equal(await getResults(), expected);
}

// A paused node affects every test of its cluster, so only the two clusters run concurrently.
describe("in browsers", { concurrency: true }, () => {
  for (const protocol of ["HTTP/1.1", "HTTP/2"]) {
    describe(protocol, { concurrency: false }, () =>
      BROWSER_NAMES.forEach((name) => defineBrowserTests(name, protocol)),
    );
  }
});

function defineBrowserTests(name: string, protocol: string): void {
  let pageServer: Awaited<ReturnType<typeof startPageServer>>;
  let page: Page;
  const getConfig = () => describeCluster(protocol).config;
  const putValue = (key: string, value: string) =>
    page.evaluate(
      async (config, key, value) => void (await new shiftkv.Client(config).put(key, value)),
      getConfig(),
      key,
      value,
    );
  const openPage = async (path: string) => {
    const opened = await (await browsers.get(name)!.createBrowserContext()).newPage();
    return { opened, navigate: () => opened.goto(pageServer.url + path) };
  };

  describe(name, () => {
    before(async () => {
      pageServer = await startPageServer(getConfig().endpoints);
      const { opened, navigate } = await openPage("/");
      await navigate();
      page = opened;
    });
    after(() => pageServer?.stop());

    test("the example page shows text, and recovers while its node is blocked", async (t) => {
      const key = `results/${name}`;
      await putValue(key, MARKUP);
      const { opened: example, navigate } = await openPage(`/examples/live-results.html?key=${key}&key=results/absent`);
      t.after(() => example.close());
      const watchedOrigins = new Set<string>();
      example.on(
        "request",
        (request) => request.url().includes("/v1/watch") && watchedOrigins.add(new URL(request.url()).origin),
      );
      await navigate();
      await waitForResults(example, "current", MARKUP, "No result");
      assert.deepEqual([await example.title(), await example.$("img")], ["Live results", null]);

      const { processIds } = describeCluster(protocol);
      const signalNodes = (signal: string, urls: Iterable<string>) =>
        [...urls].forEach((url) => process.kill(processIds.get(url)!, signal));
      const [blockedUrl] = watchedOrigins;
      t.after(() => signalNodes("SIGCONT", processIds.keys()));
      signalNodes("SIGSTOP", [blockedUrl!]);
      const blockedAt = performance.now();
      await putValue(key, "second");
      await waitForResults(example, "current", "second", "No result");
      t.diagnostic(`the change arrived ${Math.round(performance.now() - blockedAt)} ms after the block`);
      signalNodes("SIGSTOP", processIds.keys());
      await waitForResults(example, "disconnected", "second", "No result");
      signalNodes("SIGCONT", processIds.keys());
      await waitForResults(example, "current", "second", "No result");
    });

    // A browser opens six HTTP/1.1 connections to a host, so those streams need several nodes.
    test("eight streams are current, and leave connections for reads", async () => {
      const { processIds, config } = describeCluster(protocol);
      const endpoints = [...processIds.keys()].slice(0, protocol === "HTTP/2" ? 1 : NODE_COUNT);
      const statuses = await page.evaluate(
        async (config) => {
          const client = new shiftkv.Client(config);
          const watches = Array.from({ length: 8 }, (_, index) => client.watch([`stream/${index}`]));
          await Promise.all(
            watches.map((watch) => contract.waitForState(watch[Symbol.asyncIterator](), new Map(), () => true)),
          );
          await client.get("stream/0");
          const statuses = watches.map((watch) => watch.status);
          client.close();
          return statuses;
        },
        { ...config, endpoints },
      );
      assert.deepEqual(statuses, Array(8).fill("current"));
    });

    if (protocol === "HTTP/1.1") {
      test("a watch follows keys through nginx", () =>
        page.evaluate((name, config) => contract.runContractCheck(name, config), WATCH_CHECK_NAME, {
          ...getConfig(),
          endpoints: [nginx.url],
        }));
    }
  });
}
