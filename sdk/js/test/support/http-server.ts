import { once } from "node:events";
import { createServer, type RequestListener } from "node:http";
import type { AddressInfo } from "node:net";

export async function startHTTPServer(handleRequest: RequestListener) {
  const server = createServer(handleRequest).listen(0, "127.0.0.1");
  await once(server, "listening");
  return {
    url: `http://127.0.0.1:${(server.address() as AddressInfo).port}`,
    stop: () => server.close().closeAllConnections(),
  };
}

/**
 * Starts a node that receives the second PUT in full and then resets its connection, as if the write was applied and
 * the response lost. It refuses every later request with 401, as if the token had just been revoked.
 */
export async function startResettingNode() {
  const writeIds: unknown[] = [];
  const server = await startHTTPServer((request, response) =>
    request.resume().on("end", () => {
      response.setHeader("Access-Control-Allow-Origin", "*");
      response.setHeader("Access-Control-Allow-Headers", "Authorization, Content-Type, *");
      response.setHeader("Access-Control-Allow-Methods", "PUT");
      response.setHeader("Access-Control-Expose-Headers", "*");
      response.setHeader("Shiftkv-Request-Id", request.headers["shiftkv-request-id"] ?? "");
      response.setHeader("Shiftkv-Cluster-Id", "0".repeat(32));
      const writeCount = request.method === "PUT" ? writeIds.push(request.headers["idempotency-key"]) : undefined;
      if (request.method === "OPTIONS") {
        response.writeHead(204).end();
      } else if (writeCount === 1) {
        response.end(JSON.stringify({ outcome: "saved", version: "1", write_id: writeIds.at(-1) }));
      } else if (writeCount === 2) {
        request.socket.resetAndDestroy();
      } else {
        response.writeHead(401, { "Shiftkv-Problem": "urn:shiftkv:problem:unauthenticated" });
        response.end(JSON.stringify({ outcome: "not_attempted", write_id: writeIds.at(-1) }));
      }
    }),
  );
  return { ...server, writeIds };
}
