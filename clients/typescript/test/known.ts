// Expected failures: tests of the right behaviour, for bugs that are still open.

import assert from "node:assert/strict";
import { type TestContext, type TestOptions, test } from "node:test";

type Body = (context: TestContext) => void | Promise<void>;

/** The bug's id, and how the message of its assertion goes on while the bug is there. */
type Failure = `K${number}: ${string}`;

/** Rejects unless `body` fails an assertion whose message begins with `failure`. */
export async function failsWith(failure: Failure, body: () => void | Promise<void>): Promise<void> {
  try {
    await body();
  } catch (error) {
    if (error instanceof assert.AssertionError && error.message.startsWith(failure)) return;
    throw error;
  }
  assert.fail(`This no longer fails with "${failure}". If the bug is fixed, put \`test\` in place of \`knownBug\`.`);
}

/** Stands in for `test` until the bug is fixed. */
export function knownBug(failure: Failure) {
  return (name: string, ...rest: [Body] | [TestOptions, Body]): Promise<void> => {
    const [options, body] = rest.length === 1 ? [{}, rest[0]] : rest;
    return test(`${name} (fails: ${failure})`, options, (context) => failsWith(failure, () => body(context)));
  };
}
