import assert from "node:assert/strict";
import { join } from "node:path";
import { test } from "node:test";
import { packageDirectory, runProgram } from "./support/programs.js";

test("both libraries and plain HTTP have a linearizable history behind a faulty proxy", async () => {
  process.env.SHIFTKV_TEST_JS_DRIVER = join(packageDirectory, "build/test/support/driver.js");
  const goArguments = ["test", "-v", "-count=1", "-run=^TestHistoryBehindFaultyProxy$", "./internal/integration"];
  assert.match(await runProgram("go", goArguments, join(packageDirectory, "../..")), /operations of 9 drivers/);
});
