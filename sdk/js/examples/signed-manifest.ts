// Publishes and verifies Ed25519-signed article manifests. It runs in browsers and in Node.js.
import type { Client, Item } from "@jorvik-press/shiftkv";

export interface Manifest {
  title: string;
  url: string;
}

/** The stored form. `payload` is the signed JSON text, so verification needs no canonical serialization. */
interface SignedManifest {
  payload: string;
  signature: string;
}

const ALGORITHM = "Ed25519";

export const formatKeyRecordKey = (newsroom: string) => `newsrooms/${newsroom}/key`;
export const formatManifestKey = (newsroom: string, article: string) => `newsrooms/${newsroom}/manifests/${article}`;

/** Creates a key pair, stores its public half as a JSON Web Key, and returns the private half. */
export async function registerNewsroom(client: Client, newsroom: string): Promise<CryptoKey> {
  const keyPair = (await crypto.subtle.generateKey(ALGORITHM, false, ["sign", "verify"])) as CryptoKeyPair;
  const { kty, crv, x } = await crypto.subtle.exportKey("jwk", keyPair.publicKey);
  await client.put(formatKeyRecordKey(newsroom), JSON.stringify({ kty, crv, x }), { ifAbsent: true });
  return keyPair.privateKey;
}

/** Signs and stores `manifest`, and returns its version. */
export async function publishManifest(
  client: Client,
  privateKey: CryptoKey,
  newsroom: string,
  article: string,
  manifest: Manifest,
): Promise<bigint> {
  const key = formatManifestKey(newsroom, article);
  const payload = JSON.stringify(manifest);
  const signature = new Uint8Array(await crypto.subtle.sign(ALGORITHM, privateKey, encodeSignedMessage(key, payload)));
  const signed: SignedManifest = { payload, signature: btoa(String.fromCharCode(...signature)) };
  return (await client.put(key, JSON.stringify(signed))).version;
}

/** Returns the manifest, or throws unless the newsroom's current key has signed it for this article. */
export async function readVerifiedManifest(client: Client, newsroom: string, article: string): Promise<Manifest> {
  const key = formatManifestKey(newsroom, article);
  const recordKey = formatKeyRecordKey(newsroom);
  const [recordItem, manifestItem] = await client.getMany([recordKey, key]);
  const keyRecord = decodeJSON<JsonWebKey>(recordKey, recordItem);
  const signed = decodeJSON<SignedManifest>(key, manifestItem);
  const publicKey = await crypto.subtle.importKey("jwk", keyRecord, ALGORITHM, false, ["verify"]);
  const signature = Uint8Array.from(atob(signed.signature), (character) => character.charCodeAt(0));
  if (!(await crypto.subtle.verify(ALGORITHM, publicKey, signature, encodeSignedMessage(key, signed.payload)))) {
    throw new Error(`the signature of ${key} does not match the key record of ${newsroom}`);
  }
  return JSON.parse(signed.payload);
}

/** The signature covers `key`, so that a valid manifest cannot be copied to another article. */
function encodeSignedMessage(key: string, payload: string) {
  return new TextEncoder().encode(JSON.stringify(["manifest-v1", key, payload]));
}

function decodeJSON<Document>(key: string, item: Item | undefined): Document {
  if (!item) {
    throw new Error(`key ${key} does not exist`);
  }
  return JSON.parse(new TextDecoder().decode(item.value));
}
