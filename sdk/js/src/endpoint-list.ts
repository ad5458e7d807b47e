import { parseClusterId } from "./binding.js";
import { parseVersion } from "./encoding.js";
import type { EndpointList } from "./types.js";

const MAX_ENDPOINT_COUNT = 1 << 16;

/** A checked list of endpoints. One that was given as an array has no `clusterId` or `digest`. */
export interface Roster {
  clusterId?: string | undefined;
  predecessors?: readonly string[] | undefined;
  version: bigint;
  digest?: bigint | undefined;
  urls: readonly string[];
  /** Is empty, or partitions `urls`. */
  urlsByZone: readonly (readonly string[])[];
  /** Is set if the roster has both a client's fixed URLs and others. */
  fixedURLs?: readonly string[] | undefined;
}

/** The URLs of `fixed` form a zone, so a call soon tries one, however many other URLs are unreachable. */
export function addFixedURLs(roster: Roster, fixed: Roster): Roster {
  const fixedURLs = new Set(fixed.urls);
  const others = roster.urls.filter((url) => !fixedURLs.has(url));
  return others.length === 0
    ? { ...roster, digest: undefined, urls: fixed.urls, urlsByZone: fixed.urlsByZone }
    : {
        ...roster,
        digest: undefined,
        urls: [...fixed.urls, ...others],
        urlsByZone: [fixed.urls, others],
        fixedURLs: fixed.urls,
      };
}

/** Throws a `TypeError` if `source` is invalid. With `requiresSecureTransport`, each URL must be https or on loopback. */
export function parseRoster(source: unknown, requiresSecureTransport: boolean): Roster {
  if (Array.isArray(source) && source.length > 0) {
    return {
      version: 0n,
      urlsByZone: [],
      urls: [...new Set(source.map((text) => parseBaseURL(text, requiresSecureTransport)))],
    };
  }
  const {
    format,
    cluster_id,
    version,
    digest,
    urls: patterns,
    zones = [],
    predecessors,
  }: Partial<EndpointList> = Object(source);
  if (format !== 1 || !Array.isArray(patterns) || !Array.isArray(zones) || !zones.every(Array.isArray)) {
    throw new TypeError(
      'endpoints must be the parsed output of "shiftkv endpoints export", or an array of at least one URL',
    );
  }
  const { urls } = parseRoster(expandPatterns(patterns), requiresSecureTransport);
  return {
    clusterId: parseClusterId(cluster_id),
    predecessors: predecessors?.map(parseClusterId),
    version: parseVersion(version) ?? 0n,
    digest: parseVersion(digest),
    urls,
    urlsByZone: partitionURLs(urls, zones),
  };
}

/** Ignores a URL of `zones` that is not in `urls`. The URLs of no zone form another. */
function partitionURLs(urls: readonly string[], zones: readonly (readonly string[])[]): string[][] {
  const [zoneNumbers, urlsByZone] = [new Map<string, number>(), [[], ...zones].map((): string[] => [])];
  let remainingCount = MAX_ENDPOINT_COUNT;
  zones.forEach((patterns, index) => {
    const zoneURLs = expandPatterns(patterns, remainingCount);
    remainingCount -= zoneURLs.length;
    zoneURLs.forEach((url) => zoneNumbers.set(parseBaseURL(url, false), index + 1));
  });
  urls.forEach((url) => urlsByZone[zoneNumbers.get(url) ?? 0]!.push(url));
  return urlsByZone.filter((zoneURLs) => zoneURLs.length > 0);
}

/** A pattern has at most one range, such as {01..16}, whose numbers are padded to the length of the first. */
function expandPatterns(patterns: readonly string[], maxCount = MAX_ENDPOINT_COUNT): string[] {
  const urls: string[] = [];
  for (const pattern of patterns) {
    const [, prefix, first, last, suffix] = /^([^{}]*)(?:\{(\d{1,9})\.\.(\d{1,9})\}([^{}]*))?$/.exec(pattern) ?? [];
    const count = first ? Number(last) - Number(first) + 1 : 1;
    if (prefix === undefined || count < 1 || urls.length + count > maxCount) {
      throw new TypeError(
        `endpoint ${JSON.stringify(pattern)} has an invalid range, or exceeds ${MAX_ENDPOINT_COUNT} URLs`,
      );
    }
    for (let offset = 0; offset < count; offset++) {
      urls.push(first ? prefix + String(Number(first) + offset).padStart(first.length, "0") + suffix : prefix);
    }
  }
  return urls;
}

/** Returns `text` without a trailing slash. */
function parseBaseURL(text: string, requiresSecureTransport: boolean): string {
  const url = /^\s*https?:\/\//i.test(text) && new URL(text);
  if (!url) {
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
