// A browser's watches that have no stream of their own, and take turns.

import assert from "node:assert/strict";
import { test } from "node:test";
import { knownBug } from "./known-bug.js";
import { answer, delta, event, hanging, scripted, turns } from "./scripted.js";

const LIMIT = { timeout: 60_000 };
const PROGRESS = event("progress", { position: 5 });

test("listeners that are slow keep no other watch waiting", LIMIT, async (t) => {
  const { client } = await scripted(t, [hanging(delta(5, [5], [5]), PROGRESS)], { streams: 0, silenceMs: 100_000 });
  const stuck = (tell) => t.after(client.watch("s", { onResult: () => new Promise(tell) }).close);
  await assert.doesNotReject(Promise.all(Array.from({ length: 3 }, () => new Promise(stuck))));
});

test("turns that bring results but no progress keep no other watch waiting", LIMIT, async (t) => {
  let position = 0;
  const serve = (response, body) => {
    if (body.includes("sound")) return response.write(PROGRESS);
    const timer = setInterval(() => response.write(delta(++position, [position], [position])), 50);
    response.on("close", () => clearInterval(timer));
  };
  const { client } = await scripted(t, [serve], { streams: 0, silenceMs: 100_000 });
  // A turn that fails still gives its results.
  const held = Array.from({ length: 2 }, () => new Promise((onResult) => turns(t, client, "held", 1, { onResult })));
  const sound = Array.from({ length: 4 }, () => turns(t, client, "sound", 2));
  await assert.doesNotReject(Promise.all([...held, ...sound]));
});

test("a silent token server keeps no other watch waiting, at first or at a renewal", LIMIT, async (t) => {
  const script = [hanging(PROGRESS), answer(401), hanging(PROGRESS)];
  const { client } = await scripted(t, script, { streams: 0, silenceMs: 100_000 });
  for (const tokens of [["expires"], [], []]) {
    await new Promise((asked) => {
      t.after(client.watch("s", {}, { readToken: () => tokens.pop() ?? new Promise(asked) }).close);
    });
  }
  await assert.doesNotReject(turns(t, client, "s", 1));
});

test("a token server that fails does not move the client to another gateway", LIMIT, async (t) => {
  const { client, requests } = await scripted(t, [hanging(PROGRESS)], { silenceMs: 100_000 });
  await turns(t, client, "s", 1);
  const tokens = ["word", "not a word"];
  await new Promise((onProgress) =>
    t.after(client.watch("s", { onProgress }, { readToken: () => tokens.pop() }).close),
  );
  assert.equal(requests[1].url.slice(0, 3), requests[0].url.slice(0, 3));
});

test("a new token that expires while it waits for its turn is renewed", LIMIT, async (t) => {
  let now = performance.now();
  t.mock.method(performance, "now", () => now);
  const late = (response) => {
    now += 2000;
    answer(401)(response);
  };
  const { client, requests } = await scripted(t, [late, answer(401)], { streams: 0, silenceMs: 100_000 });
  await assert.rejects(client.watch("s", {}, { readToken: () => "word" }).done, { status: 401 });
  assert.equal(requests.length, 2);
});

// Each answer takes 200 ms, as a new connection over a link with a round trip of 100 ms does.
test(
  "thirty watches on a distant link are all served in 2 s",
  LIMIT,
  knownBug("turns go two at a time", "a round took", async (t) => {
    const distant = (response) => setTimeout(() => response.write(PROGRESS), 200);
    const { client } = await scripted(t, [distant], { streams: 3 });
    const began = performance.now();
    await Promise.all(Array.from({ length: 30 }, (_, i) => turns(t, client, `s${i}`, 1)));
    const ms = performance.now() - began;
    assert.ok(ms < 2000, `a round took ${ms} ms`);
  }),
);
