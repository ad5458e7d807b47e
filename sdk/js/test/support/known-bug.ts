import assert from "node:assert/strict";
import type { TestContext } from "node:test";

/**
 * Marks `t` as the expected-failure test of `bugName`, the name of its file in journal/ without ".md". Later
 * assertions of `t` then do not fail the run. If `isViolated` is false, the bug did not show, and `t` fails.
 */
export function expectFailure(t: TestContext, bugName: string, isViolated: boolean): void {
  assert.ok(isViolated, `${bugName} no longer occurs: make this an ordinary test`);
  t.todo(`expected failure: ${bugName}`);
}
