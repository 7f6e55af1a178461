// Turns under a mocked clock, which cannot clear a real timer. Node's fetch throws when such a timer outlives its
// connection, so no test here may follow one that has opened a connection.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate as nextRound } from "node:timers/promises";
import { takeTurn } from "../main/client/stream-slots.js";
import { knownBug } from "./known-bug.js";
import { event, scripted, turns } from "./scripted.js";

const LIMIT = { timeout: 60_000 };
const PROGRESS = event("progress", { position: 5 });

/** Waits without a timer, so it works while the clock stands still. */
async function until(t, holds) {
  while (!holds()) await nextRound(undefined, { signal: t.signal });
}

/** Whether a turn comes in 5 s, while another tab keeps the locks whose names match. */
async function getsATurn(t, kept, mayBeSlow) {
  const own = Object.getOwnPropertyDescriptor(globalThis, "navigator") ?? { value: undefined, configurable: true };
  t.after(() => Object.defineProperty(globalThis, "navigator", own));
  const locks = { request: async (name, _, hold) => (kept.test(name) ? new Promise(() => {}) : hold({})) };
  Object.defineProperty(globalThis, "navigator", { value: { locks }, configurable: true });
  t.mock.timers.enable({ apis: ["setInterval", "setTimeout"] });
  let free;
  takeTurn("http://gateway", mayBeSlow, new AbortController().signal).then((end) => {
    free = end;
  });
  t.mock.timers.tick(5000);
  await nextRound();
  free?.();
  return free !== undefined;
}

test("slow turns of several tabs keep to one connection", async (t) => {
  assert.equal(await getsATurn(t, /lane 1$/, true), false);
});

test(
  "turns go on while another tab shows a dialog",
  knownBug("only their holder frees the lanes", "no turn came", async (t) => {
    assert.ok(await getsATurn(t, /./, false), "no turn came");
  }),
);

test("watches that wait for a turn do not each try a gateway that is silent", LIMIT, async (t) => {
  const isAtFirst = ({ url }) => url.startsWith(requests[0].url.slice(0, 3));
  const serve = (response) => isAtFirst(response.req) || response.write(PROGRESS);
  const { client, requests } = await scripted(t, [serve], { streams: 0, silenceMs: 3000 });
  t.mock.timers.enable({ apis: ["setTimeout"] });
  let interrupted = 0;
  const served = Array.from({ length: 12 }, () => turns(t, client, "s", 1, { onInterruption: () => interrupted++ }));
  await until(t, () => requests.length === 2);
  t.mock.timers.tick(3000);
  await until(t, () => interrupted === 12);
  // The first wait between tries is under 150 ms.
  t.mock.timers.tick(150);
  await Promise.all(served);
  assert.equal(requests.filter(isAtFirst).length, 2);
});
