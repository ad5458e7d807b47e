import assert from "node:assert/strict";
import { test } from "node:test";
import { generateKeyPair } from "../examples/signed-manifest.js";

test("the example's private key signs after an export and an import", async () => {
  const { privateKey, publicKey } = await generateKeyPair();
  const encodedKey = await crypto.subtle.exportKey("pkcs8", privateKey);
  const importedKey = await crypto.subtle.importKey("pkcs8", encodedKey, "Ed25519", false, ["sign"]);
  const message = new Uint8Array(1);
  const signature = await crypto.subtle.sign("Ed25519", importedKey, message);
  assert.ok(await crypto.subtle.verify("Ed25519", publicKey, signature, message));
});
