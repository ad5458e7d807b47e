// Runs the calls of internal/integration/proxy_history_test.go, which sends and receives one JSON object a line.
import { createInterface } from "node:readline";
import { Client, ShiftKVError, WriteError } from "@jorvik-press/shiftkv";

interface DriverCall {
  method: "GET" | "PUT" | "DELETE";
  key: string;
  value: string;
  ifAbsent: boolean;
  ifVersion?: string;
}

type DriverResult = { outcome: string; version?: string; value?: string };

const client = new Client({ endpoints: process.argv.slice(2), token: process.env.SHIFTKV_TOKEN });

async function runCall({ method, key, value, ifAbsent, ifVersion }: DriverCall): Promise<DriverResult> {
  if (method === "GET") {
    const item = await client.get(key);
    return item
      ? { outcome: "found", version: `${item.version}`, value: Buffer.from(item.value).toString("base64") }
      : { outcome: "absent" };
  }
  const options = { ifAbsent, ifVersion: ifVersion ? BigInt(ifVersion) : undefined };
  const write = method === "PUT" ? client.put(key, Buffer.from(value, "base64"), options) : client.delete(key, options);
  return { outcome: "saved", version: `${(await write).version}` };
}

function describeError(error: unknown): DriverResult {
  if (!(error instanceof ShiftKVError)) {
    throw error;
  }
  const outcome = error instanceof WriteError ? error.outcome : "error";
  return { outcome: outcome === "failed" && error.code === "precondition-failed" ? "conflict" : outcome };
}

for await (const line of createInterface(process.stdin)) {
  console.log(JSON.stringify(await runCall(JSON.parse(line)).catch(describeError)));
}
