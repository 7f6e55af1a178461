import assert from "node:assert/strict";
import { test } from "node:test";
import { answer, badGateway, scripted } from "./scripted.js";

test("the list goes on over an empty page and a failed one, to the page without a cursor", async (t) => {
  const { client, requests } = await scripted(t, [
    answer(200, { subscriptions: [{ id: "a" }], cursor: "1" }),
    answer(200, { subscriptions: [], cursor: "2" }),
    badGateway,
    answer(200, { subscriptions: [{ id: "b" }] }),
  ]);
  const ids = [];
  for await (const { id } of client.subscriptions({ owner: "a+b&c" })) ids.push(id);
  assert.deepEqual(ids, ["a", "b"]);
  assert.deepEqual(
    requests.map(({ url }) => url.split("?")[1]),
    ["", "&cursor=1", "&cursor=2", "&cursor=2"].map((cursor) => `owner=a%2Bb%26c${cursor}&limit=1000`),
  );
});

test("the caller's limit holds for every page", async (t) => {
  const { client, requests } = await scripted(t, [
    answer(200, { subscriptions: [], cursor: "1" }),
    answer(200, { subscriptions: [] }),
  ]);
  await client.subscriptions({ limit: 7 }).next();
  assert.deepEqual(
    requests.map(({ url }) => url.split("?")[1]),
    ["limit=7", "limit=7&cursor=1"],
  );
});

test("an owner that is missing by mistake does not list everyone", async (t) => {
  const { client } = await scripted(t, [answer(200, { subscriptions: [{ id: "a stranger's" }] })]);
  for (const query of [{ owner: undefined }, { owner: null }, "ann", 7]) {
    await assert.rejects(client.subscriptions(query).next(), /leave the owner out/);
  }
});

test("only the cluster's own 404 says that an id is unknown", async (t) => {
  const problem = { status: 404, detail: 'no post with id "p" is live' };
  const { client } = await scripted(t, [
    answer(404, problem),
    answer(404, { detail: "Not Found" }),
    answer(200, { error: { status: 404, detail: 'id "s" was never issued to a subscription' } }),
    answer(404, { detail: 'there is nothing at "/a/v1/batch"' }),
  ]);
  assert.equal(await client.livePost("p"), undefined);
  await assert.rejects(client.livePost("p"), { status: 404, unknownId: false });
  await assert.rejects(client.unsubscribe("s"), { status: 404, unknownId: true });
  await assert.rejects(client.unsubscribe("s"), { status: 404, unknownId: false });
  await assert.rejects(client.livePost(".."), TypeError);
});

test("a search's data is not taken for that of its matches", async (t) => {
  const json = '{"id":"s","position":9,"data":[{"data":1.0}],"matches":[{"id":"a"},{"id":"b","data":2.0}]}';
  const { client } = await scripted(t, [(response) => response.end(json)]);
  const { dataJson, matches } = await client.read("s");
  assert.deepEqual([dataJson, ...matches.map((each) => each.dataJson)], ['[{"data":1.0}]', undefined, "2.0"]);
});
