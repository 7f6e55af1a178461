// Writes that are refused, singly or by the batch.

import assert from "node:assert/strict";
import { test } from "node:test";
import { answer, badGateway, cut, lines, POST, problem, scripted } from "./scripted.js";

const LIMIT = { timeout: 60_000 };
const SEARCH = { lat: 1, lon: 2, keywords: ["bike"], k: 1 };

/** Answers each line with the status that `statusOf` gives its id and the request's URL, or with a whole problem. */
const byLine = (statusOf) => (response, body) => {
  const statuses = body.split("\n").map((line) => statusOf(JSON.parse(line).id, response.req.url));
  response.end(
    lines(statuses.map((status) => (status === 200 ? { position: 1 } : { error: problem(status, status) }))),
  );
};

for (const status of [429, 503]) {
  test(`a line that one gateway answers with ${status} goes to the other`, LIMIT, async (t) => {
    const script = [byLine((_, url) => (url === requests[0].url ? status : 200))];
    const { client, requests } = await scripted(t, script, { patienceMs: 20_000 });
    await client.post(POST);
    assert.deepEqual(requests.map(({ url }) => url).sort(), ["/a/v1/batch", "/b/v1/batch"]);
  });

  test(`lines that get ${status} hold up no other`, LIMIT, async (t) => {
    let isFull = true;
    const { client } = await scripted(t, [byLine((id) => (!id && isFull ? status : 200))]);
    const refused = [];
    for (let round = 0; round < 3; round++) {
      for (let i = 0; i < 2000; i++) refused.push(client.subscribe(SEARCH));
      await client.post(POST);
    }
    isFull = false;
    assert.equal((await Promise.all(refused)).length, 6000);
  });

  test(`posts that get ${status} hold up no other of their batch, and are stored once in order`, LIMIT, async (t) => {
    let isFull = true;
    const stored = [];
    const statusOf = (id) => (id.startsWith("refused") && isFull ? status : stored.push(id) && 200);
    const { client } = await scripted(t, [byLine(statusOf)]);
    const ids = Array.from({ length: 6000 }, (_, i) => `refused${i}`);
    const refused = [];
    for (const [i, id] of ids.entries()) {
      if (i % 2000 === 0) await client.post({ ...POST, id: "other" });
      refused.push(client.post({ ...POST, id }));
    }
    refused.push(client.withdraw("refused0"));
    isFull = false;
    await Promise.all(refused);
    assert.deepEqual(stored, ["other", "other", "other", ...ids, "refused0"]);
  });
}

test("a refused put is not overtaken by its withdrawal", LIMIT, async (t) => {
  let tries = 0;
  const refusePutsThrice = (response, body) => {
    const isHeldUp = body.includes('"put"') && ++tries <= 3;
    byLine((id) => (id === "a" && isHeldUp ? 503 : 200))(response, body);
  };
  const { client } = await scripted(t, [refusePutsThrice]);
  const stored = [];
  const put = client.put({ ...POST, id: "a" }).then(() => stored.push("put"));
  await client.post(POST);
  await client.withdraw("a");
  stored.push("withdraw");
  await put;
  assert.deepEqual(stored, ["put", "withdraw"]);
});

test("the position of a put that changes nothing does not date the next try", LIMIT, async (t) => {
  const script = [answer(200, { position: 70 }), answer(200, { position: 3, duplicate: true })];
  const { client, requests } = await scripted(t, script);
  for (let i = 0; i < 3; i++) await client.put({ ...POST, id: "a" });
  assert.equal(requests[2].seen, "70");
});

test("each try names the last position that the client was told", LIMIT, async (t) => {
  const script = [answer(412, { position: 70 }), answer(200, { position: 71 })];
  const { client, requests } = await scripted(t, script, { patienceMs: 0 });
  await client.post(POST);
  await client.post(POST);
  assert.deepEqual(
    requests.map(({ seen }) => seen),
    ["0", "70", "71"],
  );
});

test("a batch whose position grows old during its upload is made smaller", LIMIT, async (t) => {
  const stored = byLine(() => 200);
  const slowLink = (response, body) => (body.length > 1e5 ? answer(412, { position: 70 }) : stored)(response, body);
  const { client } = await scripted(t, [slowLink]);
  const posts = Array.from({ length: 20 }, () => client.post({ ...POST, text: "bike ".repeat(2000) }));
  assert.equal((await Promise.all(posts)).length, 20);
});

test("a full batch of lines that get 503 holds up no other", LIMIT, async (t) => {
  let isLost = true;
  const { client } = await scripted(t, [byLine((id) => (id || !isLost ? 200 : { status: 503, singly: true }))]);
  const refused = Promise.allSettled(Array.from({ length: 5000 }, () => client.subscribe(SEARCH)));
  const first = await Promise.race([refused, client.post(POST).catch((failure) => failure)]);
  isLost = false;
  await refused;
  assert.equal(first.position, 1);
});

for (const status of [429, 503]) {
  test(`a write that gets ${status}, but not singly, is not overtaken`, LIMIT, async (t) => {
    const stored = [];
    let second;
    const failing = byLine(() => {
      second ??= client.post({ ...POST, id: "second" });
      return status;
    });
    const { client, requests } = await scripted(t, [failing, failing, byLine((id) => stored.push(id) && 200)]);
    await client.post({ ...POST, id: "first" });
    await second;
    assert.deepEqual(stored, ["first", "second"]);
    assert.ok(requests.every(({ body }) => body.split("\n")[0].includes('"first"')));
  });
}

for (const count of [1, 100_000]) {
  test(`unsubscribes go ahead of ${count} posts that wait for them`, LIMIT, async (t) => {
    const stored = [];
    const fullDisks = (response, body) =>
      (body.includes('"post"') && !stored.includes("s2") ? answer(429) : byLine((id) => stored.push(id) && 200))(
        response,
        body,
      );
    const { client } = await scripted(t, [fullDisks], { patienceMs: 50_000 });
    const ids = Array.from({ length: count }, (_, i) => `p${i}`);
    const posts = Promise.all(ids.map((id) => client.post({ ...POST, id })));
    await client.unsubscribe("s1");
    await Promise.all([client.unsubscribe("s2"), posts]);
    assert.deepEqual(stored, ["s1", "s2", ...ids]);
  });
}

for (const full of [true, false]) {
  test(
    `an unsubscribe ${full ? "passes a post that a full log refuses" : "waits behind any other 503"}`,
    LIMIT,
    async (t) => {
      const stored = [];
      const log = (response, body) => {
        const refuses = requests.length < 4 && body.includes('"post"');
        return byLine((id) => (refuses ? { status: 503, full } : stored.push(id) && 200))(response, body);
      };
      const { client, requests } = await scripted(t, [log], { patienceMs: 50_000 });
      await Promise.all([client.post({ ...POST, id: "p" }), client.unsubscribe("s")]);
      assert.deepEqual(stored, full ? ["s", "p"] : ["p", "s"]);
    },
  );
}

test("one busy gateway lets no unsubscribe overtake", LIMIT, async (t) => {
  const stored = [];
  const { client } = await scripted(t, [answer(429), byLine((id) => stored.push(id) && 200)]);
  await Promise.all([client.post({ ...POST, id: "p" }), client.unsubscribe("s")]);
  assert.deepEqual(stored, ["p", "s"]);
});

test("a post that is overtaken still runs out of patience", LIMIT, async (t) => {
  let now = 0;
  t.mock.method(performance, "now", () => now);
  const fullDisks = (response, body) => (body.includes('"post"') ? answer(429) : byLine(() => 200))(response, body);
  const { client } = await scripted(t, [fullDisks]);
  const post = client.post(POST).catch((failure) => failure.status);
  for (; now < 100_000; now += 40_000) await client.unsubscribe("s");
  assert.equal(await Promise.race([post, "waiting"]), 429);
});

test("a link that cannot carry a full batch gets small ones, which grow again", LIMIT, async (t) => {
  t.mock.method(performance, "now", () => 0);
  const { client, requests } = await scripted(t, [cut, byLine(() => 200)]);
  await Promise.all(Array.from({ length: 200 }, () => client.post({ ...POST, text: "bike ".repeat(2000) })));
  assert.deepEqual(
    requests.slice(0, 7).map(({ body }) => body.split("\n").length),
    [79, 4, 7, 14, 27, 53, 79],
  );
});

test("queued writes share their patience", LIMIT, async (t) => {
  const { client, requests } = await scripted(t, [badGateway], { patienceMs: 0 });
  const long = { ...POST, text: "bike ".repeat(3000) };
  const outcomes = await Promise.allSettled(Array.from({ length: 200 }, () => client.post(long)));
  assert.ok(outcomes.every(({ reason }) => reason.passing));
  assert.equal(requests.length, 1);
});

test("waiting behind writes that are being stored takes no patience", LIMIT, async (t) => {
  let now = 0;
  t.mock.method(performance, "now", () => now);
  const stored = byLine(() => 200);
  const slowly = (response, body) => {
    now += 100_000;
    stored(response, body);
  };
  const { client, requests } = await scripted(t, [slowly, answer(429), stored]);
  await Promise.all(Array.from({ length: 5001 }, () => client.post(POST)));
  assert.equal(requests.length, 3);
});

test("a refusal is final only if no try can have stored the write", LIMIT, async (t) => {
  for (const [script, status, passing] of [
    [[badGateway, answer(401)], 401, true],
    [[byLine(() => 503), byLine(() => 403)], 403, true],
    [[answer(429), answer(401)], 401, false],
    [[badGateway, byLine(() => 400)], 400, false],
  ]) {
    const { client } = await scripted(t, script);
    await assert.rejects(client.post(POST), { status, passing });
  }
});
