// Gives examples/signed-manifest.ts the arguments of the programs in docs/recipes, for sdk/python/tests/test_recipe_outcomes.py.
import { createPrivateKey } from "node:crypto";
import { readFile } from "node:fs/promises";
import { Client } from "@jorvik-press/shiftkv";
import { publishManifest } from "../../examples/signed-manifest.js";

const [, newsroom, article, keyFile, manifestFile] = process.argv.slice(2) as [string, string, string, string, string];
const createClient = (token: string) => new Client({ endpoints: process.env.SHIFTKV_ENDPOINTS!.split(","), token });
const client = createClient(process.env.SHIFTKV_TOKEN!);
const indexClient = process.env.SHIFTKV_INDEX_TOKEN ? createClient(process.env.SHIFTKV_INDEX_TOKEN) : client;
const encodedKey = new Uint8Array(createPrivateKey(await readFile(keyFile)).export({ type: "pkcs8", format: "der" }));
const privateKey = await crypto.subtle.importKey("pkcs8", encodedKey, "Ed25519", false, ["sign"]);
const manifest = JSON.parse(await readFile(manifestFile, "utf8"));
await publishManifest(client, privateKey, newsroom, article, manifest, indexClient);
process.exit(0);
