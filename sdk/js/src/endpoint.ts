import { addJitter } from "./schedule.js";

const MIN_AVOID_DURATION_MS = 1000;
const MAX_AVOID_DOUBLINGS = 2;
/** The number of random draws for one attempt, which bounds the factor by which avoidance concentrates load. */
const SAMPLE_COUNT = 8;
/** A browser queues further HTTP/1.1 requests to a host behind this many. */
const BROWSER_CONNECTION_LIMIT = 6;

/** The health of one node. Times are values of `performance.now()`. */
export class Endpoint {
  pendingCount = 0;
  /** The ends of Retry-After are separate, because a limit on a token's writes says nothing about reads. */
  readonly busyUntil = { read: 0, write: 0 };
  private avoidUntil: number | undefined;
  private failureCount = 0;

  constructor(readonly url: string) {}

  get isSuspected(): boolean {
    return this.avoidUntil !== undefined;
  }

  /** Suspects the endpoint. Failures within one period of avoidance count once. */
  recordFailure(now: number): void {
    if (this.avoidUntil === undefined || now >= this.avoidUntil) {
      this.extendAvoidance(now);
    }
  }

  /** Ends the suspicion. The failure count only decays, so repeated failures lengthen the next avoidance. */
  recordSuccess(): void {
    this.avoidUntil = undefined;
    this.failureCount = Math.max(this.failureCount - 1, 0);
  }

  /** Reports whether the endpoint is not suspected. After each period of avoidance it admits one probe. */
  admitAttempt(now: number): boolean {
    if (this.avoidUntil === undefined) {
      return true;
    }
    if (now < this.avoidUntil) {
      return false;
    }
    this.extendAvoidance(now);
    return true;
  }

  private extendAvoidance(now: number): void {
    this.avoidUntil = now + addJitter(MIN_AVOID_DURATION_MS << this.failureCount);
    this.failureCount = Math.min(this.failureCount + 1, MAX_AVOID_DOUBLINGS);
  }
}

/** Returns a random eligible endpoint, preferably one that is not suspected, and then one with a free connection. */
export function pickEndpoint(
  endpoints: readonly Endpoint[],
  now: number,
  isEligible: (candidate: Endpoint) => boolean,
): Endpoint | undefined {
  let bestCandidate: Endpoint | undefined;
  for (let sampleIndex = 0; sampleIndex < SAMPLE_COUNT; sampleIndex++) {
    const candidate = drawEndpoint(endpoints);
    if (!candidate || !isEligible(candidate)) {
      continue;
    }
    if (candidate.pendingCount < BROWSER_CONNECTION_LIMIT && candidate.admitAttempt(now)) {
      return candidate;
    }
    if (!bestCandidate || bestCandidate.isSuspected) {
      bestCandidate = candidate;
    }
  }
  return bestCandidate ?? drawEndpoint(endpoints.filter(isEligible));
}

export function drawEndpoint(endpoints: readonly Endpoint[]): Endpoint | undefined {
  return endpoints[Math.floor(Math.random() * endpoints.length)];
}

/** Returns `text` without a trailing slash. With `requiresSecureTransport`, it must be https or on loopback. */
export function parseBaseURL(text: string, requiresSecureTransport: boolean): string {
  const url = URL.canParse(text) ? new URL(text) : undefined;
  if (!url || !["http:", "https:"].includes(url.protocol)) {
    throw new TypeError(`endpoint ${JSON.stringify(text)} must have the form http://HOST:PORT or https://HOST:PORT`);
  }
  if (url.username || url.password || url.search || url.hash) {
    throw new TypeError(`the endpoint of host ${url.host} must have no user, query or fragment`);
  }
  const isLoopback = /^(localhost|127(\.\d+){3}|\[::1\])$/.test(url.hostname);
  if (requiresSecureTransport && url.protocol === "http:" && !isLoopback) {
    throw new TypeError(`refusing to send token to ${url.origin} in plain text: use https or allowPlaintextTokens`);
  }
  return url.origin + url.pathname.replace(/\/+$/, "");
}
