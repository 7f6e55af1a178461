// The client against a scripted server, which stands in for two gateways under two paths.

import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate as turn } from "node:timers/promises";
import { Nearwatch } from "../main/client/nearwatch.js";
import { AWKWARD_DATA } from "./awkward-data.js";
import {
  answer,
  badGateway,
  closing,
  cut,
  delta,
  end,
  event,
  hanging,
  hear,
  lines,
  match,
  POST,
  scripted,
} from "./scripted.js";

test("writes made together share a batch, and a bad one fails alone", async (t) => {
  const refused = { error: { status: 400, detail: "k is 0" } };
  const script = [answer(200, { id: "p", position: 1 }, refused, { id: "s", position: 2 })];
  const { client, requests } = await scripted(t, script, { token: "secret\n" });
  const [post, subscribe, unsubscribe] = await Promise.allSettled([
    client.post(POST),
    client.subscribe({ lat: 1, lon: 2, keywords: ["bike"], k: 0 }),
    client.unsubscribe("s"),
  ]);
  assert.deepEqual(post.value, { id: "p", position: 1, duplicate: false });
  assert.deepEqual([subscribe.reason.message, subscribe.reason.passing], ["k is 0", false]);
  assert.equal(unsubscribe.value.position, 2);
  assert.deepEqual(
    requests.map(({ authorization }) => authorization),
    ["Bearer secret"],
  );
  assert.deepEqual(
    requests[0].body.split("\n").map((line) => JSON.parse(line).op),
    ["post", "subscribe", "unsubscribe"],
  );
});

test("a write is retried under the same name, on the other gateway", async (t) => {
  const stored = answer(200, { id: "p", position: 7, duplicate: true }, { id: "s", position: 8 });
  const { client, requests } = await scripted(t, [cut, badGateway, answer(200, { id: "p", position: 7 }), stored]);
  const [receipt] = await Promise.all([client.post(POST), client.subscribe({ ...POST, keywords: ["a"], k: 1 })]);
  assert.deepEqual(receipt, { id: "p", position: 7, duplicate: true });
  assert.deepEqual(
    requests.map(({ body }) => body),
    Array(4).fill(requests[0].body),
  );
  assert.match(requests[0].body, /"id":"\w{32}".*\n.*"key":"\w{32}"/);
  assert.deepEqual([requests[0].url, requests[1].url].sort(), ["/a/v1/batch", "/b/v1/batch"]);
});

test("only the lines that may yet succeed are sent again", async (t) => {
  const busy = { error: { status: 429, detail: "busy" } };
  const { client, requests } = await scripted(t, [
    answer(200, { id: "1", position: 1 }, busy),
    answer(200, { id: "2", position: 5 }),
  ]);
  const receipts = await Promise.all(["1", "2"].map((id) => client.post({ ...POST, id })));
  assert.deepEqual(
    receipts.map(({ position }) => position),
    [1, 5],
  );
  assert.equal(JSON.parse(requests[1].body).id, "2");
});

test("many writes keep their order, in batches under 1 MiB", async (t) => {
  const echo = (response, body) =>
    response.end(lines(body.split("\n").map((line) => ({ position: Number(JSON.parse(line).id) }))));
  const { client, requests } = await scripted(t, [echo]);
  const numbers = Array.from({ length: 3000 }, (_, i) => i);
  const receipts = await Promise.all(
    numbers.map((n) => client.post({ ...POST, id: `${n}`, text: "自転車".repeat(100) })),
  );
  assert.deepEqual(
    receipts.map(({ position }) => position),
    numbers,
  );
  assert.deepEqual(
    requests.flatMap(({ body }) => body.split("\n").map((line) => Number(JSON.parse(line).id))),
    numbers,
  );
  assert.ok(requests.every(({ body }) => Buffer.byteLength(body) < 1 << 20));
});

test("every write gets a name of its own", async (t) => {
  const echo = (response, body) =>
    response.end(lines(body.split("\n").map((line) => ({ id: JSON.parse(line).id, position: 1 }))));
  const { client } = await scripted(t, [echo]);
  const receipts = await Promise.all(Array.from({ length: 1000 }, () => client.post(POST)));
  assert.equal(new Set(receipts.map(({ id }) => id).filter((id) => /^[\da-f]{32}$/.test(id))).size, 1000);
});

test("a call fails when patience runs out, and at once when it is refused", async (t) => {
  const { client, requests } = await scripted(t, [answer(410, { detail: "gone" }), badGateway], { patienceMs: 200 });
  await assert.rejects(client.read("s"), { status: 410, message: "gone", passing: false });
  assert.equal(requests.length, 1);
  await assert.rejects(client.post(POST), { status: 502, passing: true });
});

test("the queue of writes is bounded", async (t) => {
  const { client } = await scripted(t, [answer(401, { detail: "a token is needed" })]);
  const outcomes = await Promise.allSettled(Array.from({ length: 100_001 }, () => client.unsubscribe("s")));
  assert.deepEqual(
    outcomes.slice(-2).map(({ reason }) => reason.status),
    [401, 429],
  );
  await assert.rejects(client.post({ ...POST, text: "x".repeat(70_000) }), { status: 413 });
});

test("a watch applies deltas, resumes, skips repeats and never goes back", async (t) => {
  const { client, requests } = await scripted(t, [
    closing(delta(10, [5], [5]), delta(12, [11, 5], [11]), event("progress", { position: 13 })),
    badGateway,
    hanging(delta(9, [5], [5])),
    hanging(delta(13, [11, 5], [11, 5]), delta(14, [11, 5, 4], [])),
    hanging(delta(20, [19, 11], [19, 11]), end(21)),
  ]);
  const heard = await hear(client, "s");
  assert.deepEqual(heard.results, [
    [10, "p5"],
    [12, "p11", "p5"],
    [20, "p19", "p11"],
  ]);
  assert.deepEqual(heard.progress, [13]);
  assert.deepEqual(heard.interruptions, [
    "the stream was closed",
    "HTTP status 502",
    "the stream went back from 13 to 9",
    "a change did not fit the result that is held",
  ]);
  assert.deepEqual(
    requests.map(({ body }) => JSON.parse(body).min_position),
    [undefined, 13, 13, 13, 14],
  );
  assert.deepEqual(
    requests.map(({ body }) => JSON.parse(body).known_at),
    [undefined, 13, 13, 13, undefined],
  );
  assert.notEqual(requests[0].url, requests[1].url);
});

test("a caller that kept its results gets deltas, and one that kept only a position whole results", async (t) => {
  const whole = event("result", { id: "s", position: 12, matches: [match(11), match(5)] });
  const { client, requests } = await scripted(t, [hanging(delta(12, [11, 5], [11]), end(13)), hanging(whole, end(13))]);
  for (const results of [[{ id: "s", position: 5, matches: [match(5)] }], undefined]) {
    assert.deepEqual((await hear(client, "s", { known: { position: 10, results } })).results, [[12, "p11", "p5"]]);
  }
  assert.deepEqual(
    requests.map(({ body }) => JSON.parse(body)),
    [true, false].map((compact) => ({ subscriptions: ["s"], compact, known_at: 10 })),
  );
});

test("the listener hears that a subscription was lost", async (t) => {
  const { client } = await scripted(t, [hanging(event("end", { id: "s", position: 3, reason: "lost" }))]);
  const ends = [];
  await client.watch("s", { onResult: assert.fail, onEnd: (...end) => ends.push(end) }).done;
  assert.deepEqual(ends, [["s", "lost"]]);
});

test("a subscription that has ended is not asked for again", async (t) => {
  const { client, requests } = await scripted(t, [closing(end(3, "s")), hanging(end(4, "t"))]);
  assert.deepEqual((await hear(client, ["s", "t"])).ends, ["s", "t"]);
  assert.deepEqual(JSON.parse(requests[1].body).subscriptions, ["t"]);
});

test("a watch leaves a gateway that is mute, falls silent, or only sends comments", async (t) => {
  const comments = (response) => {
    const timer = setInterval(() => response.write(":\n\n"), 10);
    response.on("close", () => clearInterval(timer));
  };
  const script = [() => {}, hanging(delta(1, [], [])), comments, hanging(end(2))];
  const { client } = await scripted(t, script, { silenceMs: 1000 });
  const silent = "the stream was silent for 1000 ms";
  assert.deepEqual((await hear(client, "s")).interruptions, [silent, silent, "the stream made no progress"]);
});

test("a stream that is held up says so, is left ever more slowly, and recovers only on a true progress", async (t) => {
  const opened = [];
  const heldUp = (response) => {
    opened.push(performance.now());
    response.write(delta(5, [], []) + event("progress", { position: 5 }));
    const timer = setInterval(() => response.write(":\n\n"), 10);
    response.on("close", () => clearInterval(timer));
  };
  const resting = (response) => {
    opened.push(performance.now());
    response.write(event("progress", { position: 5 }).repeat(2) + end(6));
  };
  const { client } = await scripted(t, [heldUp, heldUp, resting], { silenceMs: 500 });
  const heard = [];
  await client.watch("s", {
    onResult: () => {},
    onProgress: (position) => heard.push(`progress ${position}`),
    onHeldUp: (position) => heard.push(`held up ${position}`),
  }).done;
  assert.deepEqual(heard, ["progress 5", "held up 5", "held up 5", "progress 5"]);
  assert.ok(opened[1] - opened[0] >= 4 * 500);
  assert.ok(opened[2] - opened[1] >= 8 * 500);
});

test("data goes out and comes back as it was given", async (t) => {
  const added = AWKWARD_DATA.map((data, i) => `{"id":"data","position":${i},"keywords":["data"],"data":${data},"x":1}`);
  const matches = `[{"position":99,"text":"\\"data\\":"},${added}]`;
  const { client, requests } = await scripted(t, [
    hanging(`event: result\ndata: {"id":"s","position":99,"matches":${matches}}\n\n`, end(100)),
    (response) => response.end(`{"id":"s","position":99,"keywords":["data"],"matches":${matches}}`),
    answer(200, { id: "p", position: 1 }),
  ]);
  const results = [];
  await client.watch("s", { onResult: (result) => results.push(result) }).done;
  for (const result of [results[0], await client.read("s")]) {
    assert.deepEqual(
      result.matches.map(({ dataJson }) => dataJson),
      [undefined, ...AWKWARD_DATA],
    );
  }
  await client.post({ ...POST, id: "p", dataJson: '[1e999,\n"\ud83d🚲"]' });
  assert.ok(requests[2].body.endsWith(',"data":[1e999, "\\ud83d🚲"]}'));
  await assert.rejects(client.post({ ...POST, dataJson: '1,"op":"unsubscribe"' }), SyntaxError);
});

test("an expired read token is renewed, and a new one that is refused fails the watch", async (t) => {
  const expired = answer(401, { detail: "expired" });
  const progress = closing(event("progress", { position: 5 }));
  const { client, requests } = await scripted(t, [progress, expired, expired, progress, expired]);
  const tokens = ["a", undefined, "b", "c"];
  const readToken = async () => tokens.shift() ?? assert.fail("the user's server is down");
  await assert.rejects(hear(client, "s", { readToken }), { status: 401 });
  assert.deepEqual(
    requests.map(({ url }) => url.match(/token=(\w)/)[1]),
    ["a", "a", "a", "b", "b", "c"],
  );
  assert.match(requests[3].url, /min_position=5/);
});

test("events may be cut anywhere, even inside a character", async (t) => {
  const dribble = async (response) => {
    for (const byte of Buffer.from(delta(3, [2], [2]) + end(4))) {
      response.write(Uint8Array.of(byte));
      await turn();
    }
  };
  const { client } = await scripted(t, [dribble]);
  const results = [];
  await client.watch("s", { onResult: (result) => results.push(result) }).done;
  assert.deepEqual(results, [{ id: "s", position: 3, matches: [{ ...match(2), distance_m: 1.5 }] }]);
});

test("a read token watches through the URL, and resumes", async (t) => {
  const whole = event("result", { id: "s", position: 6, matches: [match(5)] });
  const { client, requests } = await scripted(t, [closing(whole), closing("retry: 900\n\n"), hanging(end(7))]);
  assert.deepEqual((await hear(client, "s", { readToken: "r" })).results, [[6, "p5"]]);
  assert.match(requests[2].url, /\/v1\/subscriptions\/s\/events\?token=r&progress_ms=1000&min_position=6$/);
});

test("one read token watches several ids on one stream, and each end is heard once", async (t) => {
  const result = (id, position) => event("result", { id, position, matches: [match(position)] });
  const ended = (id, position) => event("end", { id, position, reason: "unsubscribed" });
  const { client, requests } = await scripted(t, [
    closing(result("sa", 5), result("other", 5), ended("sb", 6)),
    hanging(ended("sb", 6), result("sa", 7), ended("sa", 8)),
  ]);
  const heard = [];
  const listener = { onResult: ({ id }) => heard.push(id), onEnd: (id) => heard.push(`end ${id}`) };
  await client.watch(["sa", "sb"], listener, { readToken: "r2.1.sa.sb.other.mac" }).done;
  assert.deepEqual(heard, ["sa", "end sb", "sa", "end sa"]);
  assert.match(requests[1].url, /\/v1\/events\?token=r2\.1\.sa\.sb\.other\.mac&progress_ms=1000&min_position=6$/);
  await assert.rejects(client.watch(["sa", "sc"], {}, { readToken: "r2.1.sa.sb.mac" }).done, { status: 403 });
});

test("explain asks about a post by its encoded id", async (t) => {
  const told = { id: "s", position: 3, matches: false, failed: ["area"], distance_m: 1.5 };
  const { client, requests } = await scripted(t, [answer(200, told)]);
  assert.deepEqual(await client.explain("s", "a/b&c"), told);
  assert.match(requests[0].url, /\/v1\/subscriptions\/s\/explain\?post=a%2Fb%26c$/);
});

test("a watch fails when it is refused, or when its listener throws", async (t) => {
  const { client, requests } = await scripted(t, [answer(401, { detail: "no token" }), hanging(delta(1, [], []))]);
  await assert.rejects(hear(client, "s"), { status: 401, message: "no token" });
  await assert.rejects(client.watch("s", { onResult: () => assert.fail("mine") }).done, { message: "mine" });
  assert.equal(requests.length, 2);
});

test("nothing is heard after close", async (t) => {
  const { client } = await scripted(t, [hanging(delta(1, [], []), delta(3, [2], [2]))]);
  const positions = [];
  const watch = client.watch("s", { onResult: ({ position }) => positions.push(position) && watch.close() });
  await watch.done;
  assert.deepEqual(positions, [1]);
});

test("bad settings are named", () => {
  assert.throws(() => new Nearwatch("localhost:7700"), /needs a URL such as/);
  assert.throws(() => new Nearwatch("http://127.0.0.1:7700", { token: "two words" }), /one word/);
});
