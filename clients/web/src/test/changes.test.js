import assert from "node:assert/strict";
import { test } from "node:test";
import { setImmediate as nextTurn } from "node:timers/promises";
import { answer, badGateway, closing, event, hanging, match, scripted } from "./scripted.js";

const change = (resumeAfter, data) => `event: change\nid: ${resumeAfter}\ndata: ${JSON.stringify(data)}\n\n`;
const added = (id, position) => ({ id, position, order: [7], added: [{ ...match(7), cause: "new" }], owner: "ann" });
const revoked = answer(401, { detail: "revoked" });
const queries = (requests) => requests.map(({ url }) => Object.fromEntries(new URLSearchParams(url.split("?")[1])));

test("changes resume on the next gateway from the last id and run, never from a change's position", async (t) => {
  const { client, requests } = await scripted(t, [
    closing(change(5, { ...added("a", 20), run: "r1" }), change(6, added("b", 20)), "event: change\nid: 19\ndata: {"),
    badGateway,
    closing(event("progress", { position: 20, run: "r1" }), event("progress", { position: 20, run: "r2" })),
    revoked,
  ]);
  const heard = [];
  const hear = (each) => heard.push(each);
  const listener = { onChange: hear, onResumable: hear, onInterruption: ({ status }) => hear(status) };
  await assert.rejects(client.changes(listener, { part: 2, parts: 8, everyMs: 300 }).done, { status: 401 });
  const point = (after, run) => ({ after, run });
  assert.deepEqual(heard, [
    ...[added("a", 20), point(5, "r1"), added("b", 20), point(6, "r1"), 0, 502],
    ...[point(20, "r1"), point(20, "r2"), 0],
  ]);
  assert.deepEqual(
    queries(requests),
    [{}, point("6", "r1"), point("6", "r1"), point("20", "r2")].map((at) => ({ part: "2/8", every_ms: "300", ...at })),
  );
  assert.notEqual(requests[0].url.slice(0, 2), requests[1].url.slice(0, 2));
});

test("after a lost history, changes resume from the lower position", async (t) => {
  const { client, requests } = await scripted(t, [closing(change(0, { ...added("a", 9), run: "new" })), revoked]);
  await assert.rejects(client.changes({ onChange() {} }, { after: 900, run: "lost" }).done, { status: 401 });
  assert.deepEqual(
    queries(requests).map(({ after, run }) => `${after} ${run}`),
    ["900 lost", "0 new"],
  );
});

test("a change whose listener fails is never passed by a point to resume from", async (t) => {
  const { client } = await scripted(t, [hanging(change(5, added("a", 20)), event("progress", { position: 20 }))]);
  const points = [];
  const onChange = () => nextTurn().then(() => Promise.reject(new Error("the push failed")));
  await assert.rejects(client.changes({ onChange, onResumable: (at) => points.push(at) }).done, /the push failed/);
  assert.deepEqual(points, []);
});

test("an added match has the text of its data, and nothing follows a close", async (t) => {
  const json = '{"id":"a","position":9,"order":[7],"added":[{"attributes":{"data":1},"data":12345678901234567890}]}';
  const { client } = await scripted(t, [hanging(`event: change\nid: 5\ndata: ${json}\n\n`.repeat(2))]);
  const heard = [];
  const changes = client.changes({
    onChange({ added }) {
      heard.push(added[0].dataJson);
      changes.close();
    },
  });
  await changes.done;
  assert.deepEqual(heard, ["12345678901234567890"]);
});

test("the present is fixed before changes have started, and outlasts a connection with no event", async (t) => {
  let feedEnd = 7;
  const silent = (response) => response.writeHead(200, { "nearwatch-after": feedEnd }).end();
  const { client, requests } = await scripted(t, [badGateway, badGateway, silent, revoked]);
  const changes = client.changes({ onChange() {} });
  await changes.started;
  feedEnd++;
  await assert.rejects(changes.done, { status: 401 });
  assert.equal(queries(requests)[3].after, "7");
  await assert.rejects(client.changes({ onChange() {} }).started, { status: 401 });
});
