import { spawn } from "node:child_process";
import { randomInt } from "node:crypto";
import { once } from "node:events";
import { existsSync } from "node:fs";
import { appendFile, mkdtemp, readFile, rm, writeFile } from "node:fs/promises";
import { createServer } from "node:net";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout } from "node:timers/promises";
import type { EndpointList } from "@jorvik-press/shiftkv";
import { packageDirectory, runProgram } from "./programs.js";

const PORTS_PER_NODE = 4;
const TLS_START_TIMEOUT_MS = 120_000;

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
  const { token, nodes }: { token: string; nodes: { url: string; pid: number; command: string[] }[] } = JSON.parse(
    await readFile(clusterFile, "utf8"),
  );
  const stopNodes = async () => {
    child.kill("SIGTERM");
    await exit;
  };
  return {
    directory,
    executable,
    stopNodes,
    clusterFile,
    token,
    nodes,
    endpoints: nodes.map((node) => node.url),
    processIds: new Map(nodes.map(({ url, pid }) => [url, pid])),
    async stop() {
      await stopNodes();
      await rm(directory, { recursive: true });
    },
  };
}

/** Restarts the nodes of a new cluster with a self-signed certificate, and exports its endpoint list. */
export async function startTLSCluster(nodeCount: number) {
  const cluster = await startDevCluster(nodeCount);
  await cluster.stopNodes();
  const { directory, executable, nodes, token } = cluster;
  const files = { certificate_file: join(directory, "certificate.pem"), key_file: join(directory, "key.pem") };
  const request =
    "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=test -addext subjectAltName=IP:127.0.0.1";
  await runProgram("openssl", [...request.split(" "), "-out", files.certificate_file, "-keyout", files.key_file]);
  const processes = await Promise.all(
    nodes.map(async ({ command }) => {
      await appendFile(command[command.indexOf("--config") + 1]!, `public_tls: ${JSON.stringify(files)}\n`);
      return spawn(command[0]!, command.slice(1), { stdio: "ignore" });
    }),
  );
  const exits = processes.map((child) => once(child, "exit"));
  const stop = async () => {
    processes.forEach((child) => child.kill("SIGKILL"));
    await Promise.all(exits);
    await cluster.stop();
  };
  const urls = cluster.endpoints.join().replaceAll("http:", "https:");
  const flags = [`--cluster=${cluster.clusterFile}`, `--endpoints=${urls}`, `--ca-file=${files.certificate_file}`];
  await writeFile(cluster.clusterFile, JSON.stringify({ token, nodes }));
  // Each node changes its public URL to https once it has recovered.
  for (const deadline = Date.now() + TLS_START_TIMEOUT_MS; Date.now() < deadline; await setTimeout(250)) {
    const list = await runProgram(executable, ["status", "--check", ...flags])
      .then(() => runProgram(executable, ["endpoints", "export", ...flags]))
      .catch(() => "");
    if (list && !list.includes("http:")) {
      const processIds = new Map(urls.split(",").map((url, index) => [url, processes[index]!.pid!]));
      return { endpoints: JSON.parse(list) as EndpointList, token, processes, processIds, stop };
    }
  }
  await stop();
  throw new Error(`the cluster is not healthy with https URLs after ${TLS_START_TIMEOUT_MS} ms`);
}

/** Returns the first of `portCount` consecutive free ports, which lie below the ephemeral range. */
export async function findFreePorts(portCount: number): Promise<number> {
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
