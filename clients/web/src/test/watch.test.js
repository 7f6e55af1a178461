// Watches that are resumed from what a caller saved, or meet a gateway or a token server that is unwell.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate as turn } from "node:timers/promises";
import { closing, delta, end, event, hanging, hear, match, scripted } from "./scripted.js";

const LIMIT = { timeout: 60_000 };

test("saved results keep their data's text, or are not built upon", LIMIT, async (t) => {
  const data = "[9007199254740993,1e999]";
  const whole = `event: result\ndata: {"id":"s","position":5,"matches":[{"position":5,"data":${data}}]}\n\n`;
  const script = [hanging(whole, end(6)), hanging(delta(12, [11, 5], [11]), end(13)), hanging(end(13))];
  const { client, requests } = await scripted(t, script);
  const heard = [];
  const listener = { onResult: (result) => heard.push(result) };
  await client.watch("s", listener).done;
  for (const saved of [JSON.parse(JSON.stringify(heard[0])), structuredClone(heard[0])]) {
    await client.watch("s", listener, { known: { position: 5, results: [saved] } }).done;
  }
  assert.equal(heard[1].matches[1].dataJson, data);
  assert.deepEqual(heard[1].matches[1], heard[0].matches[0]);
  assert.deepEqual(
    requests.map(({ body }) => JSON.parse(body).compact),
    [true, true, false],
  );
});

test("a watch leaves a gateway that sends results but no progress", LIMIT, async (t) => {
  const busy = (response) => {
    let position = 0;
    const timer = setInterval(() => response.write(delta(++position, [position], [position])), 10);
    response.on("close", () => clearInterval(timer));
  };
  const { client } = await scripted(t, [busy], { silenceMs: 500 });
  const watch = client.watch("s", {
    onResult: () => {},
    // A busy machine may make the stream fall silent first.
    onInterruption: ({ message }) => message === "the stream made no progress" && watch.close(),
  });
  t.after(watch.close);
  await assert.doesNotReject(watch.done);
});

test("a watch that is too long for a proxy says what to change", LIMIT, async (t) => {
  const { client } = await scripted(t, [(response) => response.writeHead(413).end()]);
  await assert.rejects(hear(client, "s"), { status: 413, message: /client_max_body_size/ });
});

test("a slow pace of progress does not prolong the wait for a byte", LIMIT, async (t) => {
  const { client } = await scripted(t, [hanging(delta(1, [], [])), hanging(end(2))], { silenceMs: 500 });
  const { interruptions } = await hear(client, "s", { progressMs: 3_600_000 });
  assert.equal(interruptions[0], "the stream was silent for 500 ms");
});

test("an error page in place of a read token is asked for again", LIMIT, async (t) => {
  const { client, requests } = await scripted(t, [hanging(end(2))]);
  const tokens = ["<html>502 Bad Gateway</html>", undefined, "good"];
  await hear(client, "s", { readToken: () => tokens.shift() });
  assert.match(requests[0].url, /token=good&/);
});

test("a watch with a read token begins with its result, even if that is known", LIMIT, async (t) => {
  const result = { id: "s", position: 6, matches: [match(5)] };
  const { client } = await scripted(t, [hanging(event("result", result), end(7))]);
  const { results } = await hear(client, "s", { readToken: "r", known: { position: 6, results: [result] } });
  assert.deepEqual(results, [[6, "p5"]]);
});

test("a position is told only once the listener's promise for the result is kept", LIMIT, async (t) => {
  const { client } = await scripted(t, [hanging(delta(5, [5], [5]), event("progress", { position: 6 }), end(7))]);
  const saved = [];
  const onResult = async () => saved.push(await turn("result"));
  await client.watch("s", { onResult, onProgress: () => saved.push("position") }).done;
  assert.deepEqual(saved, ["result", "position"]);
  await assert.rejects(client.watch("s", { onResult: async () => assert.fail("mine") }).done, { message: "mine" });
});

test("a listener may wait for the end of its own watch", LIMIT, async (t) => {
  const { client } = await scripted(t, [hanging(delta(5, [5], [5]))]);
  const onResult = () => {
    watch.close();
    return watch.done;
  };
  const watch = client.watch("s", { onResult });
  await assert.doesNotReject(watch.done);
});

test("turns that are held up take two connections at most, and make way", { timeout: 60_000 }, async (t) => {
  const { client, requests } = await scripted(t, [hanging(":\n\n")], { streams: 0, silenceMs: 50_000 });
  const askedAtEachEnd = [];
  const watchOne = (resolve) => {
    const watch = client.watch("s", {
      onInterruption: () => {
        askedAtEachEnd.push(requests.length);
        watch.close();
        resolve();
      },
    });
  };
  await Promise.all(Array.from({ length: 4 }, () => new Promise(watchOne)));
  assert.ok(askedAtEachEnd[0] <= 2, `${askedAtEachEnd}`);
});

test("a watch that comes from a lost history starts afresh, and shows the other post", LIMIT, async (t) => {
  const afresh = (response) => {
    response.writeHead(200, { "nearwatch-afresh": "true", "nearwatch-run": "new" });
    response.end(event("result", { id: "s", position: 5, matches: [{ ...match(5), id: "other" }] }));
  };
  const lost = closing(delta(5, [5], [5]), event("progress", { position: 9, run: "old" }));
  const { client, requests } = await scripted(t, [lost, afresh, hanging(end(6))]);
  const { results } = await hear(client, "s");
  assert.deepEqual(results, [
    [5, "p5"],
    [5, "other"],
  ]);
  assert.deepEqual(
    requests
      .map(({ body }) => JSON.parse(body))
      .map(({ min_position, known_at, run }) => [min_position, known_at, run]),
    [
      [undefined, undefined, undefined],
      [9, 9, "old"],
      [5, undefined, "new"],
    ],
  );
});

test("a watch goes on from a saved run, with the position of its last result", LIMIT, async (t) => {
  const { client, requests } = await scripted(t, [hanging(end(13))]);
  await hear(client, "s", { known: { position: 5, run: "old", results: [{ id: "s", position: 7, matches: [] }] } });
  assert.match(requests[0].body, /"min_position":7,"known_at":5,"run":"old"/);
});
