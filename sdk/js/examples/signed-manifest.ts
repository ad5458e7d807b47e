// Publishes and verifies Ed25519-signed article manifests, as docs/recipes.md describes. It runs in browsers and in Node.js.
import { type Client, type Item, WriteError } from "@jorvik-press/shiftkv";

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
const MAX_CONFLICT_COUNT = 20;

/** Readers trust the key record, so it is outside `newsrooms/NAME/`, the prefix of a publisher's token. */
export const formatKeyRecordKey = (newsroom: string) => `keys/${newsroom}/signing`;
export const formatIndexKey = (newsroom: string) => `newsrooms/${newsroom}/index`;
export const formatManifestKey = (newsroom: string, article: string) => `newsrooms/${newsroom}/manifests/${article}`;

/** Store the private key, with `crypto.subtle.exportKey("pkcs8", privateKey)`, before the call of `addSigningKey`. */
export const generateKeyPair = () =>
  crypto.subtle.generateKey(ALGORITHM, true, ["sign", "verify"]) as Promise<CryptoKeyPair>;

/** Registers the first key, or rotates to a new one. Earlier keys stay in the record, so their manifests still verify. */
export async function addSigningKey(client: Client, newsroom: string, publicKey: CryptoKey): Promise<void> {
  const { kty, crv, x } = await crypto.subtle.exportKey("jwk", publicKey);
  await addToList(client, formatKeyRecordKey(newsroom), "keys", { kty, crv, x });
}

/**
 * Signs and stores `manifest`, lists it in the index, and returns its version. Repeat it after any error.
 * If the token of `client` is create-only, `indexClient` needs one that may overwrite the index.
 */
export async function publishManifest(
  client: Client,
  privateKey: CryptoKey,
  newsroom: string,
  article: string,
  manifest: Manifest,
  indexClient: Client = client,
): Promise<bigint> {
  const key = formatManifestKey(newsroom, article);
  const payload = JSON.stringify(manifest);
  const signature = new Uint8Array(await crypto.subtle.sign(ALGORITHM, privateKey, encodeSignedMessage(key, payload)));
  const signed: SignedManifest = { payload, signature: btoa(String.fromCharCode(...signature)) };
  // The index changes only once the manifest is saved, so it never lists an absent one.
  const version = await replaceValue(client, key, JSON.stringify(signed));
  await addToList(indexClient, formatIndexKey(newsroom), "articles", article);
  return version;
}

/** Returns the manifest, or throws unless a key in the newsroom's record has signed it for this article. */
export async function readVerifiedManifest(client: Client, newsroom: string, article: string): Promise<Manifest> {
  const key = formatManifestKey(newsroom, article);
  const recordKey = formatKeyRecordKey(newsroom);
  // A key is added before it signs, so a record that is read after the manifest has that manifest's key.
  const signed = decodeJSON<SignedManifest>(key, await client.get(key));
  const keyRecord = decodeJSON<{ keys: JsonWebKey[] }>(recordKey, await client.get(recordKey));
  const signature = Uint8Array.from(atob(signed.signature), (character) => character.charCodeAt(0));
  for (const webKey of keyRecord.keys) {
    const publicKey = await crypto.subtle.importKey("jwk", webKey, ALGORITHM, false, ["verify"]);
    if (await crypto.subtle.verify(ALGORITHM, publicKey, signature, encodeSignedMessage(key, signed.payload))) {
      return JSON.parse(signed.payload);
    }
  }
  throw new Error(`the signature of ${key} does not match the key record of ${newsroom}`);
}

/**
 * The write is conditional, so that it cannot arrive late and undo a later one.
 * It is sent even if `value` is unchanged, because the new version excludes the delayed writes of earlier jobs.
 */
async function replaceValue(client: Client, key: string, value: string): Promise<bigint> {
  const item = await client.get(key);
  try {
    return (await client.put(key, value, item ? { ifVersion: item.version } : { ifAbsent: true })).version;
  } catch (error) {
    // An earlier run of this job may have saved `value`, which a create-only token cannot replace.
    const isRefused = error instanceof WriteError && ["precondition-failed", "forbidden"].includes(error.code);
    const stored = isRefused ? await client.get(key) : undefined;
    if (!stored || new TextDecoder().decode(stored.value) !== value) {
      throw error;
    }
    return stored.version;
  }
}

/** Appends `element` to a list in the JSON object at `key`, unless it is there, and keeps concurrent changes. */
async function addToList(client: Client, key: string, fieldName: string, element: unknown): Promise<void> {
  for (let conflictCount = 0; conflictCount < MAX_CONFLICT_COUNT; conflictCount++) {
    const item = await client.get(key);
    const document = item ? decodeJSON<Record<string, unknown[]>>(key, item) : { [fieldName]: [] };
    const elements = document[fieldName]!;
    if (elements.some((other) => JSON.stringify(other) === JSON.stringify(element))) {
      return;
    }
    const value = JSON.stringify({ ...document, [fieldName]: [...elements, element] });
    try {
      await client.put(key, value, item ? { ifVersion: item.version } : { ifAbsent: true });
      return;
    } catch (error) {
      if (!(error instanceof WriteError && error.code === "precondition-failed")) {
        throw error;
      }
    }
  }
  throw new Error(`${key} changed during each of ${MAX_CONFLICT_COUNT} updates`);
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
