import { AssertionError } from "node:assert/strict";
import { test, type TestContext } from "node:test";

/** Adds the test of a known issue. It passes only while `body` throws an `AssertionError`. */
export function testExpectedFailure(
  name: string,
  reason: string,
  body: (context: TestContext) => Promise<void> | void,
): void {
  test(`expected to fail: ${name}`, async (context) => {
    try {
      await body(context);
    } catch (error) {
      if (!(error instanceof AssertionError)) {
        throw error;
      }
      context.diagnostic(`${reason}: ${error.message}`);
      return;
    }
    throw new Error("the test passed; make it an ordinary one, and remove its known issue");
  });
}
