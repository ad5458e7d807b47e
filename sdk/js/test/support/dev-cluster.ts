import { spawn } from "node:child_process";
import { randomInt } from "node:crypto";
import { once } from "node:events";
import { existsSync } from "node:fs";
import { mkdtemp, readFile, rm } from "node:fs/promises";
import { createServer } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout } from "node:timers/promises";
import { packageDirectory, runProgram } from "./programs.js";

const PORTS_PER_NODE = 4;

export type DevCluster = Awaited<ReturnType<typeof startDevCluster>>;

/** Builds shiftkv, and runs "shiftkv dev" on free ports until `stop` is called. */
export async function startDevCluster(nodeCount: number) {
  const directory = await mkdtemp(join(tmpdir(), "shiftkv-js-"));
  const executable = join(directory, "shiftkv");
  await runProgram("go", ["build", "-o", executable, "./cmd/shiftkv"], join(packageDirectory, "../.."));
  const basePort = await findFreePorts(nodeCount * PORTS_PER_NODE);
  const dataDirectory = join(directory, "data");
  const child = spawn(
    executable,
    ["dev", `--nodes=${nodeCount}`, `--data-dir=${dataDirectory}`, `--base-port=${basePort}`],
    {
      stdio: ["ignore", "ignore", "inherit"],
    },
  );
  const exit = once(child, "exit");
  const clusterFile = join(dataDirectory, "cluster.json");
  while (!existsSync(clusterFile)) {
    if (child.exitCode !== null || child.signalCode !== null) {
      throw new Error(`shiftkv dev ended before it wrote ${clusterFile}`);
    }
    await setTimeout(50);
  }
  const { token, nodes }: { token: string; nodes: { url: string; pid: number }[] } = JSON.parse(
    await readFile(clusterFile, "utf8"),
  );
  return {
    clusterFile,
    token,
    nodes,
    endpoints: nodes.map((node) => node.url),
    async stop() {
      child.kill("SIGTERM");
      await exit;
      await rm(directory, { recursive: true });
    },
  };
}

/** Returns the first of `portCount` consecutive free ports, which lie below the ephemeral range. */
async function findFreePorts(portCount: number): Promise<number> {
  for (;;) {
    const basePort = randomInt(26_200, 26_900);
    const results = await Promise.all(Array.from({ length: portCount }, (_, offset) => isPortFree(basePort + offset)));
    if (results.every(Boolean)) {
      return basePort;
    }
  }
}

function isPortFree(port: number): Promise<boolean> {
  return new Promise((resolve) => {
    const server = createServer().on("error", () => resolve(false));
    server.listen(port, "127.0.0.1", () => server.close(() => resolve(true)));
  });
}
