import assert from "node:assert/strict";
import { EventEmitter, once } from "node:events";
import { test } from "node:test";
import { setImmediate } from "node:timers/promises";
import { setFlagsFromString } from "node:v8";
import { runInNewContext } from "node:vm";
import { Client } from "@jorvik-press/shiftkv";
import { CLUSTER_ID } from "./support/fake-network.js";
import { startHTTPServer } from "./support/http-server.js";

setFlagsFromString("--expose-gc");
const collectGarbage = runInNewContext("gc") as () => void;

for (const method of ["GET", "PUT"]) {
  for (const phase of ["request", "response"]) {
    for (const trigger of ["close", "signal"]) {
      const name = `${trigger} ends the connection of a ${method} after a garbage collection during its ${phase}`;
      test(name, { timeout: 30_000 }, async (t) => {
        const events = new EventEmitter();
        const [phaseStart, disconnection] = [once(events, phase), once(events, "disconnection")];
        let requestCount = 0;
        // No response is ever complete, so only the client can close the connection.
        const server = await startHTTPServer((request, response) => {
          if (requestCount++ > 0) {
            return;
          }
          request.resume().socket.on("close", () => events.emit("disconnection"));
          events.emit("request");
          if (phase === "response") {
            response.write("partial");
          }
        });
        t.after(server.stop);
        const client = new Client({
          endpoints: [server.url],
          clusterId: CLUSTER_ID,
          token: "secret",
          allowPlaintextTokens: true,
          fetch: (url, init) => fetch(url, init).then((response) => (events.emit("response"), response)),
        });
        t.after(() => client.close());
        const controller = new AbortController();
        const options = { signal: controller.signal, timeoutMs: 60_000 };
        const rejection = assert.rejects(
          method === "GET" ? client.get("key", options) : client.put("key", new Uint8Array(100_000), options),
        );
        await phaseStart;
        // A WeakRef keeps its target until the end of the task that has used it.
        await setImmediate();
        collectGarbage();
        if (trigger === "close") {
          client.close();
        } else {
          controller.abort();
        }
        await Promise.all([rejection, disconnection]);
      });
    }
  }
}
