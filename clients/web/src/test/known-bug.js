import assert from "node:assert/strict";

/**
 * Wraps a test that shows one of the known issues, and so must fail with this part in its message.
 * That failure is reported as skipped. The test fails if it passes, or if anything else goes wrong.
 */
export function knownBug(bug, failsWith, body) {
  return async (t) => {
    try {
      await body(t);
    } catch (failure) {
      if (!failure?.message?.includes(failsWith)) throw failure;
      return t.skip(`known bug: ${bug}`);
    }
    assert.fail(`the bug is gone, so remove knownBug and the known issue: ${bug}`);
  };
}
