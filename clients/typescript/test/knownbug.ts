import assert from "node:assert/strict";
import type { TestContext } from "node:test";

/** expectFailure fails unless checkBehavior throws. issue is the label of a known issue in README.md. */
export function expectFailure(t: TestContext, issue: string, checkBehavior: () => void): void {
  assert.throws(checkBehavior, assert.AssertionError, `known issue ${issue} no longer shows: make this an ordinary test, and remove the issue from README.md`);
  t.diagnostic(`expected failure, known issue ${issue}`);
}
