import { execFile } from "node:child_process";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";

/** The directory of package.json. This module runs from build/test/support. */
export const packageDirectory = fileURLToPath(new URL("../../../", import.meta.url));

/** Returns the trimmed standard output, and rejects if the exit code is not 0. */
export async function runProgram(program: string, programArguments: string[], cwd = packageDirectory): Promise<string> {
  return (await promisify(execFile)(program, programArguments, { cwd })).stdout.trim();
}
