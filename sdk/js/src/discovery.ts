import { ShiftKVError } from "./errors.js";

const MAX_SAMPLE_SIZE = 9;
const HEDGE_DELAY_MS = 500;
const DISCOVERY_TIMEOUT_MS = 3000;

/**
 * Returns the cluster ID of a majority of a random sample of `urls`, because any one may belong to another cluster.
 * Most of the sample may be blocked, so further endpoints can supply the missing answers, if no answer differs.
 */
export async function discoverClusterId(
  urls: readonly string[],
  fetchClusterId: (url: string, controller: AbortController) => Promise<string | undefined>,
): Promise<string> {
  const candidates = [...urls];
  const drawURL = () => candidates.splice(Math.floor(Math.random() * candidates.length), 1)[0]!;
  const sample = Array.from({ length: Math.min(urls.length, MAX_SAMPLE_SIZE) }, drawURL);
  const spares = Array.from({ length: Math.min(candidates.length, MAX_SAMPLE_SIZE) }, drawURL);
  const controller = new AbortController();
  const timer = setTimeout(() => controller.abort(), DISCOVERY_TIMEOUT_MS);
  const hedgeDelay = waitUnlessAborted(HEDGE_DELAY_MS, controller.signal);
  const answers: (string | undefined)[] = [];
  const findMajority = () => {
    const votes = new Set(answers.filter(Boolean)).size === 1 ? answers : answers.slice(0, sample.length);
    return votes.find((id) => id && votes.filter((other) => other === id).length > sample.length / 2);
  };
  await Promise.all(
    [...sample, ...spares].map(async (url, index) => {
      if (index >= sample.length) {
        await hedgeDelay;
      }
      answers[index] = controller.signal.aborted ? undefined : await fetchClusterId(url, controller);
      if (findMajority()) {
        controller.abort();
      }
    }),
  );
  clearTimeout(timer);
  controller.abort();
  const clusterId = findMajority();
  if (!clusterId) {
    const message = `no majority of ${sample.length} endpoints has answered for one cluster: set clusterId`;
    throw new ShiftKVError("unexpected-response", message);
  }
  return clusterId;
}

export function waitUnlessAborted(delayMs: number, signal: AbortSignal): Promise<void> {
  return new Promise((resolve) => {
    const timer = setTimeout(resolve, delayMs);
    signal.addEventListener("abort", () => resolve(clearTimeout(timer)));
  });
}
