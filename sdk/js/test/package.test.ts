import assert from "node:assert/strict";
import { mkdtemp, readFile, rm, writeFile } from "node:fs/promises";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { test } from "node:test";
import { packageDirectory, runProgram } from "./support/programs.js";

const CONSUMER_SOURCE = `
import { Client, WriteError } from "@jorvik-press/shiftkv";
const client = new Client({ endpoints: ["http://127.0.0.1:7000"] });
client.close();
// @ts-expect-error A version is a bigint.
const options: Parameters<Client["put"]>[2] = { ifVersion: 1 };
await client.put("key", "value", options).catch((error) => console.log(error instanceof WriteError && error.outcome));
`;

test("the packed file installs into an empty project, type-checks and runs", async (t) => {
  const projectDirectory = await mkdtemp(join(tmpdir(), "shiftkv-consumer-"));
  t.after(() => rm(projectDirectory, { recursive: true }));
  const archiveName = await runProgram("npm", ["pack", "--silent", "--pack-destination", projectDirectory]);
  await writeFile(join(projectDirectory, "package.json"), '{"type": "module"}');
  await writeFile(join(projectDirectory, "main.ts"), CONSUMER_SOURCE);
  await runProgram("npm", ["install", "--offline", `./${archiveName}`], projectDirectory);
  const compiler = join(packageDirectory, "node_modules/.bin/tsc");
  await runProgram(compiler, ["--strict", "--module", "nodenext", "--target", "es2022", "main.ts"], projectDirectory);
  assert.equal(await runProgram(process.execPath, ["main.js"], projectDirectory), "failed");
});

test("package-lock.json names no registry", async () => {
  assert.doesNotMatch(await readFile(join(packageDirectory, "package-lock.json"), "utf8"), /"resolved"/);
});
