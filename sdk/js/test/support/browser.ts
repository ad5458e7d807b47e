import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { launch, type Browser, type LaunchOptions } from "puppeteer-core";
import { startHTTPServer } from "./http-server.js";
import { packageDirectory, runProgram } from "./programs.js";

const PAGE = `<!doctype html>
<script type="importmap">{"imports": {"@jorvik-press/shiftkv": "/dist/index.js"}}</script>
<script type="module">
  import * as shiftkv from "@jorvik-press/shiftkv";
  import * as contract from "/build/test/support/contract.js";
  Object.assign(globalThis, { shiftkv, contract });
</script>`;

const BROWSERS = {
  Chromium: ["chromium", { args: ["--disable-quic", "--no-sandbox"] }],
  Firefox: ["firefox-esr", { browser: "firefox" }],
} satisfies Record<string, [string, LaunchOptions]>;

export type BrowserName = keyof typeof BROWSERS;
export const BROWSER_NAMES = Object.keys(BROWSERS) as BrowserName[];

export async function launchBrowser(name: BrowserName): Promise<Browser> {
  const [program, options] = BROWSERS[name];
  return launch({ ...options, executablePath: await runProgram("which", [program]), acceptInsecureCerts: true });
}

/** Serves the package's files, `endpoints` for the example, and otherwise a page with the globals `shiftkv` and `contract`. */
export function startPageServer(endpoints?: unknown) {
  return startHTTPServer(({ url = "/" }, response) => {
    const [, path, extension] = url.match(/^([\w/-]+\.(js|html))(\?|$)/) ?? [];
    if (url === "/examples/endpoints.json") {
      response.end(JSON.stringify(endpoints));
    } else if (!path) {
      response.writeHead(200, { "Content-Type": "text/html" }).end(PAGE);
    } else {
      readFile(join(packageDirectory, path)).then(
        (content) =>
          response
            .writeHead(200, { "Content-Type": extension === "js" ? "text/javascript" : "text/html" })
            .end(content),
        () => response.writeHead(404).end(),
      );
    }
  });
}
