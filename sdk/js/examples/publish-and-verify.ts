// Usage: node build/examples/publish-and-verify.js CLUSTER_FILE, with the cluster.json of "shiftkv dev".
import { readFile } from "node:fs/promises";
import { Client } from "@jorvik-press/shiftkv";
import { addSigningKey, generateKeyPair, publishManifest, readVerifiedManifest } from "./signed-manifest.js";

const clusterFile = process.argv[2];
if (!clusterFile) {
  console.error("usage: publish-and-verify CLUSTER_FILE");
  process.exit(2);
}
const cluster: { cluster_id: string; token: string; nodes: { url: string }[] } = JSON.parse(
  await readFile(clusterFile, "utf8"),
);
const endpoints = cluster.nodes.map((node) => node.url);
const newsroom = `example-${crypto.randomUUID()}`;

const publisher = new Client({ endpoints, token: cluster.token });
const { privateKey, publicKey } = await generateKeyPair();
await addSigningKey(publisher, newsroom, publicKey);
const manifest = { title: "Election results", url: "https://news.example/results" };
console.log("published version", await publishManifest(publisher, privateKey, newsroom, "results", manifest));

const reader = new Client({ endpoints, clusterId: cluster.cluster_id });
console.log("verified", await readVerifiedManifest(reader, newsroom, "results"));
