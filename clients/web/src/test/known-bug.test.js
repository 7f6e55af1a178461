import assert from "node:assert/strict";
import { test } from "node:test";
import { knownBug } from "./known-bug.js";

test("a known bug excuses only the failure that it names, and fails once it is gone", async () => {
  const skipped = [];
  const run = (body) => knownBug("sums are off", "got 5", body)({ skip: (reason) => skipped.push(reason) });
  await run(() => assert.fail("it got 5"));
  await assert.rejects(
    run(() => assert.fail("it got 6")),
    /got 6/,
  );
  await assert.rejects(
    run(() => {}),
    /the bug is gone/,
  );
  assert.deepEqual(skipped, ["known bug: sums are off"]);
});
