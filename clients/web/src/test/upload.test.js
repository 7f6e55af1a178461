// The widest watch, through a proxy that goes round its gateways. Of several, the last is full.

import assert from "node:assert/strict";
import { test } from "node:test";
import { answer, closing, end, scripted } from "./scripted.js";

for (const count of [1, 2, 3, 5]) {
  test(`one of ${count} gateways gets all of a watch`, { timeout: 60_000 }, async (t) => {
    const ids = Array.from({ length: 100_000 }, (_, i) => `${i}`.padStart(44, "A"));
    const gathered = Array.from({ length: count }, () => []);
    let whole;
    const gather = (response, body) => {
      if (count > 1 && requests.length % count === 0) return answer(429)(response);
      const query = new URL(response.req.url, "http://proxy").searchParams;
      const pieces = gathered[requests.length % count];
      pieces[query.get("piece")] = body;
      const lacks = [...Array(Number(query.get("pieces"))).keys()].filter((piece) => !pieces[piece]);
      if (lacks.length > 0) return answer(202, { lacks, gateway: `g${requests.length % count}` })(response);
      whole = pieces.join("");
      closing(end(1, ids[0]))(response);
    };
    const { client, requests } = await scripted(t, [gather]);
    const watch = client.watch(ids, { onEnd: () => watch.close(), onInterruption: assert.fail });
    await watch.done;
    assert.deepEqual(JSON.parse(whole).subscriptions, ids);
    assert.ok(requests.every(({ body }) => body.length <= 1 << 20));
    assert.equal(requests.length, 4 * count + 1);
  });
}

// The server is as late as a slow link would make it, which is all that a client can see.
for (const count of [16_000, 30_000]) {
  test(`the upload of ${count} ids may take longer than a stream may be silent`, { timeout: 60_000 }, async (t) => {
    const ids = Array.from({ length: count }, (_, i) => `${i}`.padStart(44, "A"));
    const slowly = (response, body) => {
      const step = response.req.url.includes("piece=0") ? answer(202, { lacks: [1] }) : closing(end(1, ids[0]));
      setTimeout(step, body.length / 2000, response);
    };
    const { client } = await scripted(t, [slowly], { silenceMs: 100 });
    const watch = client.watch(ids, { onEnd: () => watch.close() });
    t.after(watch.close);
    await assert.doesNotReject(watch.done);
  });
}

test("a refusal of the whole watch ends the try", { timeout: 60_000 }, async (t) => {
  const ids = Array.from({ length: 30_000 }, (_, i) => `${i}`.padStart(44, "A"));
  const full = (response) => response.writeHead(429, { "Nearwatch-Whole": "true" }).end();
  const { client, requests } = await scripted(t, [answer(202, { lacks: [1] }), full, answer(202, { lacks: [0] })]);
  const told = await new Promise((onInterruption) => t.after(client.watch(ids, { onInterruption }).close));
  assert.equal(told.status, 429);
  assert.equal(requests.length, 2);
});

test("a gateway that is heard twice with no gain takes the place of the one ahead", { timeout: 60_000 }, async (t) => {
  const ids = Array.from({ length: 45_000 }, (_, i) => `${i}`.padStart(44, "A"));
  const behind = ["b", "c", "b"].map((gateway) => answer(202, { lacks: [0, 2], gateway }));
  const script = [answer(202, { lacks: [1, 2], gateway: "a" }), ...behind, closing(end(1, ids[0]))];
  const { client, requests } = await scripted(t, script);
  const watch = client.watch(ids, { onEnd: () => watch.close() });
  await watch.done;
  assert.equal(requests.map(({ url }) => url.match(/piece=(\d)/)[1]).join(""), "01110");
});
