import { ShiftKVError } from "./errors.js";

const MAX_SAMPLE_SIZE = 9;
const DISCOVERY_TIMEOUT_MS = 3000;

/** Returns the cluster ID of a majority of a random sample of `urls`, because any one may belong to another cluster. */
export async function discoverClusterId(
  urls: readonly string[],
  fetchClusterId: (url: string, controller: AbortController) => Promise<string | undefined>,
): Promise<string> {
  const candidates = [...urls];
  const drawURL = () => candidates.splice(Math.floor(Math.random() * candidates.length), 1)[0]!;
  const sample = Array.from({ length: Math.min(urls.length, MAX_SAMPLE_SIZE) }, drawURL);
  const controller = new AbortController();
  const timer = setTimeout(() => controller.abort(), DISCOVERY_TIMEOUT_MS);
  const answers: (string | undefined)[] = [];
  const findMajority = () => answers.find((id) => answers.filter((other) => other === id).length > sample.length / 2);
  await Promise.all(
    sample.map(async (url) => {
      answers.push(await fetchClusterId(url, controller));
      if (findMajority()) {
        controller.abort();
      }
    }),
  );
  clearTimeout(timer);
  const clusterId = findMajority();
  if (!clusterId) {
    const message = `no majority of ${sample.length} endpoints has answered for one cluster: set clusterId`;
    throw new ShiftKVError("unexpected-response", message);
  }
  return clusterId;
}
