import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtemp, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { setTimeout } from "node:timers/promises";
import { findFreePorts } from "./dev-cluster.js";

/** Runs nginx with its default settings in front of `upstreamUrl`. Under /buffered/, it ignores X-Accel-Buffering. */
export async function startNginx(upstreamUrl: string) {
  const [directory, port] = [await mkdtemp(join(tmpdir(), "shiftkv-nginx-")), await findFreePorts(1)];
  const temporaryPaths = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"].map(
    (name) => `${name}_temp_path ${name};`,
  );
  await writeFile(
    join(directory, "nginx.conf"),
    `daemon off; master_process off; pid nginx.pid; events {}
    http {
      access_log off; ${temporaryPaths.join(" ")}
      server {
        listen 127.0.0.1:${port};
        location / { proxy_pass ${upstreamUrl}; }
        location /buffered/ { proxy_pass ${upstreamUrl}/; proxy_ignore_headers X-Accel-Buffering; }
      }
    }`,
  );
  const child = spawn("nginx", ["-p", directory, "-c", "nginx.conf", "-e", "stderr"], {
    stdio: ["ignore", "ignore", "inherit"],
    env: { ...process.env, PATH: `${process.env.PATH}:/usr/sbin` },
  });
  const [url, exit] = [`http://127.0.0.1:${port}`, once(child, "exit")];
  while (!(await fetch(`${url}/livez`).catch(() => undefined))) {
    await Promise.race([setTimeout(20), exit.then(() => Promise.reject(new Error("nginx has exited")))]);
  }
  const stop = async () => {
    child.kill("SIGTERM");
    await exit;
    await rm(directory, { recursive: true });
  };
  return { url, stop };
}
