# The Back button showed old values

**Found by** an independent test of browsers: `browser_history_serves_stale_value` and `preflight_refuses_attempt_header`.

**Cause.** `no-cache` lets a browser store a response, and a history navigation skips the validation. The JavaScript client was not affected, but a plain `fetch` was.

**Fix.** Responses have `private, no-store`. **Cost:** a plain `fetch` no longer revalidates by itself, so it transfers an unchanged value unless it names the version.

The same test found that the preflight omitted `Shiftkv-Attempt`, which it now allows.

**Tests.** The handler's tests check both headers, and `apitest` checks the first on every problem.
