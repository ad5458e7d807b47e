import type { TestContext } from "node:test";
import { Client, type ClientConfig, type EndpointList } from "@jorvik-press/shiftkv";

export interface SentRequest {
  time: number;
  url: URL;
  method: string;
  headers: Headers;
  init: RequestInit;
}

/** A handler that returns undefined is unresponsive until the request is aborted. */
type Handler = (request: SentRequest, requestIndex: number) => Response | undefined | Promise<Response | undefined>;

/** Runs a client against `handleRequest` in virtual time. */
export function createFakeNetwork(t: TestContext, handleRequest: Handler, config: Partial<ClientConfig> = {}) {
  t.mock.timers.enable({ apis: ["setTimeout", "Date"] });
  const originalNow = performance.now;
  performance.now = () => Date.now();
  t.after(() => (performance.now = originalNow));
  const requests: SentRequest[] = [];
  const client = new Client({
    endpoints: listEndpoints(20),
    clusterId: CLUSTER_ID,
    token: "secret",
    fetch: (url, init) =>
      new Promise((resolve, reject) => {
        const request = {
          time: Date.now(),
          url: new URL(url),
          method: init.method!,
          headers: new Headers(init.headers),
          init,
        };
        init.signal!.addEventListener("abort", () => reject(init.signal!.reason));
        Promise.resolve(handleRequest(request, requests.push(request) - 1)).then(
          (response) => response && resolve(addBindingHeaders(addWriteId(response, request), request)),
          reject,
        );
      }),
    ...config,
  });

  /** Advances virtual time in steps of 1 ms until `promise` settles. */
  async function runUntilSettled<Result>(promise: Promise<Result>): Promise<Result> {
    let isSettled = false;
    const markSettled = () => (isSettled = true);
    promise.then(markSettled, markSettled);
    for (;;) {
      await new Promise(setImmediate);
      if (isSettled) {
        return promise;
      }
      t.mock.timers.tick(1);
    }
  }
  return { client, requests, runUntilSettled };
}

export const CLUSTER_ID = "0123456789abcdef".repeat(2);

/** Names the request and the cluster as a node does, unless the handler has named others. */
export function addBindingHeaders(response: Response, { url, headers }: SentRequest): Response {
  const requestId = url.searchParams.get("request_id") ?? headers.get("Shiftkv-Request-Id")!;
  response.headers.set("Shiftkv-Request-Id", response.headers.get("Shiftkv-Request-Id") ?? requestId);
  response.headers.set("Shiftkv-Cluster-Id", response.headers.get("Shiftkv-Cluster-Id") ?? CLUSTER_ID);
  return response;
}

export const listEndpoints = (count: number) =>
  Array.from({ length: count }, (_, index) => `https://node-${index}.test`);

export const createList = (version: number, ...urls: string[]): EndpointList => ({
  format: 1,
  cluster_id: CLUSTER_ID,
  version: `${version}`,
  digest: `${version}`,
  urls,
});

export const sleepFor = (duration: number) => new Promise((resolve) => setTimeout(resolve, duration));

export const createValueResponse = (value: string, version = "7", headers = {}) =>
  new Response(value, { headers: { ETag: `"${version}"`, "Shiftkv-Size": String(value.length), ...headers } });

/** The bodies of the responses that repeat the write ID of their request. */
const outcomeBodies = new WeakMap<Response, object>();

function createJSONResponse(body: object, init?: ResponseInit): Response {
  const response = Response.json(body, init);
  outcomeBodies.set(response, body);
  return response;
}

function addWriteId(response: Response, { headers }: SentRequest): Response {
  const [body, writeId] = [outcomeBodies.get(response), headers.get("Idempotency-Key")];
  return body && writeId ? Response.json({ ...body, write_id: writeId }, response) : response;
}

export const createOutcomeResponse = (outcome: string, version?: string) => createJSONResponse({ outcome, version });

export function createProblemResponse(status: number, name: string, outcome?: string, headers = {}): Response {
  const type = `urn:shiftkv:problem:${name}`;
  return createJSONResponse(
    { type, title: name, status, outcome },
    { status, headers: { "Shiftkv-Problem": type, ...headers } },
  );
}
