// The checks that run unchanged in Node.js and in a browser, so this module imports nothing from Node.js.
import {
  Client,
  createWriteId,
  MAX_VALUE_SIZE,
  WriteError,
  type ClientConfig,
  type Item,
  type Update,
} from "@jorvik-press/shiftkv";
import {
  addSigningKey,
  formatIndexKey,
  formatKeyRecordKey,
  formatManifestKey,
  generateKeyPair,
  publishManifest,
  readVerifiedManifest,
} from "../../examples/signed-manifest.js";

function assertEqual(actual: unknown, expected: unknown): void {
  const [actualText, expectedText] = [actual, expected].map((value) =>
    JSON.stringify(value, (_, field) =>
      typeof field === "bigint" ? `${field}n` : field instanceof Uint8Array ? field.join() : field,
    ),
  );
  if (actualText !== expectedText) {
    throw new Error(`got ${actualText?.slice(0, 200)}, expected ${expectedText?.slice(0, 200)}`);
  }
}

/** Returns the outcome and code of a `WriteError`, or the message of another error. */
export function describeRejection(promise: Promise<unknown>): Promise<string> {
  return promise.then(
    () => "no error",
    (error) => (error instanceof WriteError ? `${error.outcome} ${error.code}` : error.message),
  );
}

async function registerNewsroom(client: Client, newsroom: string): Promise<CryptoKey> {
  const { privateKey, publicKey } = await generateKeyPair();
  await addSigningKey(client, newsroom, publicKey);
  return privateKey;
}

const encodeText = (text: string) => new TextEncoder().encode(text);

/** Applies updates to `state`, until one is current and `isExpected`. */
export async function waitForState<Key extends string | Uint8Array>(
  updates: AsyncIterator<Update<Key>>,
  state: Map<Key, Item | undefined>,
  isExpected: () => boolean,
): Promise<void> {
  for (let update: Update<Key> | undefined; update?.status !== "current" || !isExpected();) {
    update = (await updates.next()).value as Update<Key>;
    update.changes.forEach(({ key, item }) => state.set(key, item));
  }
}

export const WATCH_CHECK_NAME = "a watch follows 40 keys through deletion, re-creation and a change of the key set";

export const contractChecks: Record<string, (client: Client) => Promise<void>> = {
  async [WATCH_CHECK_NAME](client) {
    const prefix = `watch/${Math.random()}/`;
    const [binaryKey, textKey] = [Uint8Array.of(...encodeText(prefix), 255, 0), `${prefix}a b+c&d=é\n`];
    const keys = [binaryKey, ...Array.from({ length: 38 }, (_, index) => prefix + index), textKey];
    const { version } = await client.put(textKey, "known");
    const watch = client.watch(keys, {
      knownVersions: keys.map((key) => (key === textKey ? version : undefined)),
      signal: AbortSignal.timeout(60_000),
    });
    const [updates, state] = [watch[Symbol.asyncIterator](), new Map<string | Uint8Array, Item | undefined>()];
    await waitForState(updates, state, () => true);
    assertEqual([state.size, state.has(textKey)], [39, false]);
    for (const [key, value] of [
      [textKey, encodeText("1\n\ndata: 2")],
      [binaryKey, new Uint8Array(MAX_VALUE_SIZE).fill(255)],
      [textKey, undefined],
      [textKey, new Uint8Array()],
    ] as const) {
      const { version } = await (value ? client.put(key, value) : client.delete(key));
      await waitForState(updates, state, () => state.get(key)?.version === (value && version));
      assertEqual(state.get(key), value && { value, version });
    }
    const added = await client.put(`${prefix}added`, "value");
    watch.setKeys([textKey, `${prefix}added`]);
    state.clear();
    await waitForState(updates, state, () => true);
    assertEqual([...state], [[`${prefix}added`, { value: encodeText("value"), version: added.version }]]);
    watch.close();
  },

  async "keys that a URL parser would alter stay distinct"(client) {
    const keys = [
      ".",
      "..",
      "a/../b",
      "b",
      "%2e%2e",
      "https://a.example//b?c=d&e#f",
      "a+b",
      "a b",
      "a%20b",
      "'",
      " ",
      "\0",
      "новини/📰",
      "é".repeat(512),
      Uint8Array.of(0xff),
      Uint8Array.of(0xfe),
    ];
    const writes = await Promise.all(keys.map((key, index) => client.put(key, `value ${index}`)));
    for (const [index, key] of keys.entries()) {
      const { version, writeId } = writes[index]!;
      assertEqual(await client.get(key), { value: encodeText(`value ${index}`), version });
      assertEqual(await client.resolve(key, writeId), writes[index]);
    }
    const absentKeys = Array.from({ length: 40 }, (_, index) => "é".repeat(1 + 12 * index));
    for (const batch of [[], [...keys, ...absentKeys, ...keys]]) {
      assertEqual(await client.getMany(batch), await Promise.all(batch.map((key) => client.get(key))));
    }
  },

  async "getMany omits the values whose versions are known"(client) {
    const [{ version }, other] = [await client.put("known/a", "1"), await client.put("known/b", "2")];
    const keys = ["known/a", "known/b", "known/absent", "known/a"];
    assertEqual(await client.getMany(keys, { knownVersions: [version, version, version, undefined] }), [
      "not-modified",
      { value: encodeText("2"), version: other.version },
      undefined,
      { value: encodeText("1"), version },
    ]);
  },

  async "values of 0 bytes to 1 MiB are read back and deleted"(client) {
    for (const size of [0, 1000, MAX_VALUE_SIZE]) {
      const value = Uint8Array.from({ length: size }, (_, index) => index % 251);
      const { version } = await client.put("sized", value);
      assertEqual(await client.get("sized"), { value, version });
      assertEqual(await client.getMany(["sized"]), [{ value, version }]);
      assertEqual(await client.head("sized"), { version, size });
    }
    await client.delete("sized");
    assertEqual(await client.get("sized"), undefined);
    assertEqual(await client.head("sized"), undefined);
  },

  async "12 concurrent writes of 1 MiB are saved"(client) {
    const value = new Uint8Array(MAX_VALUE_SIZE);
    const writes = await Promise.all(Array.from({ length: 12 }, (_, index) => client.put(`large/${index}`, value)));
    assertEqual(await client.head("large/11"), { version: writes[11]!.version, size: MAX_VALUE_SIZE });
  },

  async "a refresh, and a conditional one, keep every node"(client) {
    const endpoints = client.getEndpoints().sort();
    await client.refreshEndpoints();
    await client.refreshEndpoints();
    assertEqual(client.getEndpoints().sort(), endpoints);
  },

  async "preconditions hold for reads and writes"(client) {
    await client.delete("conditional");
    const first = await client.put("conditional", "1", { ifAbsent: true });
    assertEqual(await client.getIfChanged("conditional", first.version), "not-modified");
    const { version } = await client.put("conditional", "2", { ifVersion: first.version });
    for (const options of [{ ifAbsent: true }, { ifVersion: first.version }]) {
      assertEqual(await describeRejection(client.put("conditional", "3", options)), "failed precondition-failed");
    }
    assertEqual(await client.getIfChanged("conditional", first.version), { value: encodeText("2"), version });
  },

  async "a write ID takes effect at most once, and never after it is resolved as failed"(client) {
    const saved = await client.put("repeated", "1");
    assertEqual(await client.put("repeated", "1", { writeId: saved.writeId }), saved);
    assertEqual(
      await describeRejection(client.put("repeated", "2", { writeId: saved.writeId })),
      "unknown write-id-reused",
    );
    const writeId = createWriteId();
    assertEqual(await client.resolve("repeated", writeId), { outcome: "failed", writeId });
    assertEqual(await describeRejection(client.put("repeated", "3", { writeId })), "failed write-cancelled");
    assertEqual(await client.get("repeated"), { value: encodeText("1"), version: saved.version });
  },

  async "the example verifies a manifest, and rejects a modified, moved or foreign one"(client) {
    const manifest = { title: "Résultats", url: "https://news.example/a" };
    await Promise.all(["first", "second"].map((newsroom) => client.delete(formatKeyRecordKey(newsroom))));
    const privateKey = await registerNewsroom(client, "first");
    await publishManifest(client, privateKey, "first", "original", manifest);
    assertEqual(await readVerifiedManifest(client, "first", "original"), manifest);

    const stored = new TextDecoder().decode((await client.get(formatManifestKey("first", "original")))!.value);
    await client.put(formatManifestKey("first", "original"), stored.replace("news.example", "other.example"));
    await client.put(formatManifestKey("first", "moved"), stored);
    await publishManifest(client, await registerNewsroom(client, "second"), "first", "foreign", manifest);
    for (const article of ["original", "moved", "foreign"]) {
      assertEqual(
        await describeRejection(readVerifiedManifest(client, "first", article)),
        `the signature of ${formatManifestKey("first", article)} does not match the key record of first`,
      );
    }
  },

  async "the example verifies an older manifest after a rotation, and indexes concurrent ones"(client) {
    const [newsroom, manifest] = [crypto.randomUUID(), { title: "Results", url: "https://news.example/a" }];
    await publishManifest(client, await registerNewsroom(client, newsroom), newsroom, "a", manifest);
    const newKey = await registerNewsroom(client, newsroom);
    await Promise.all(["b", "c", "c"].map((article) => publishManifest(client, newKey, newsroom, article, manifest)));
    const { articles } = JSON.parse(new TextDecoder().decode((await client.get(formatIndexKey(newsroom)))!.value));
    assertEqual(articles.sort(), ["a", "b", "c"]);
    for (const article of articles) {
      assertEqual(await readVerifiedManifest(client, newsroom, article), manifest);
    }
  },
};

export async function runContractCheck(name: string, config: ClientConfig): Promise<void> {
  const client = new Client(config);
  await contractChecks[name]!(client).finally(() => client.close());
}

/** Makes `writeCount` writes to ten keys, and reads each with two new clients, which do not know the unresponsive nodes yet. */
export async function runWriteReadWorkload(config: ClientConfig, writeCount: number) {
  const writer = new Client(config);
  const latencies: number[] = [];
  let hedgeCount = 0;
  for (let writeIndex = 0; writeIndex < writeCount; writeIndex++) {
    const [key, value] = [`workload/${writeIndex % 10}`, encodeText(crypto.randomUUID())];
    const { version } = await writer.put(key, value);
    const readers = [new Client({ endpoints: config.endpoints }), new Client({ endpoints: config.endpoints })];
    await Promise.all(
      readers.map(async (reader) => {
        const startedAt = performance.now();
        assertEqual(await reader.get(key), { value, version });
        latencies.push(performance.now() - startedAt);
        hedgeCount += reader.getCounters().hedges;
        reader.close();
      }),
    );
  }
  return { latencies: latencies.sort((left, right) => left - right), hedgeCount };
}
