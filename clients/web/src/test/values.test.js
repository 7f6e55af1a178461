// What only JavaScript can hand over.

import assert from "node:assert/strict";
import { test } from "node:test";
import { answer, POST, scripted } from "./scripted.js";

test("a value that JSON would drop or change is refused by its name", async (t) => {
  const { client, requests } = await scripted(t, [answer(200, { position: 1 })]);
  for (const [fields, message] of [
    [{ expires_at: new Date("31.01.2099") }, "expires_at must be a JSON value, got Invalid Date"],
    [{ attributes: new Map([["price", 1]]) }, "attributes must be a JSON value, got a Map"],
    [{ keywords: new Set(["bike"]) }, "keywords must be a JSON value, got a Set"],
    [{ attributes: Promise.resolve({}) }, "attributes must be a JSON value, got a Promise"],
    [{ attributes: { price: () => 1 } }, "price must be a JSON value, got a Function"],
    [{ attributes: { price: Symbol("1") } }, "price must be a JSON value, got a Symbol"],
    [{ attributes: { price: 1n } }, "price must be a JSON value, got a BigInt"],
    [{ attributes: { price: Object(NaN) }, dataJson: "1" }, "price must be a finite number, got NaN"],
    [{ data: [1, undefined] }, "element 1 of a list must be a JSON value, got undefined"],
    [{ data: new Float32Array(1) }, "data must be a JSON value, got a Float32Array"],
  ]) {
    await assert.rejects(client.post({ ...POST, ...fields }), { status: 400, passing: false, message });
  }
  assert.deepEqual(requests, []);
});

test("all that JSON holds goes as it is", async (t) => {
  const { client, requests } = await scripted(t, [answer(200, { position: 1 })]);
  const seller = new (class {
    name = "Ann";
  })();
  const data = { seller, list: [null, Object(2), false], bare: Object.create(null), absent: undefined };
  const post = { ...POST, id: "a", attributes: { price: 49.99 }, expires_at: new Date(0), data };
  await client.post(post);
  assert.equal(requests[0].body, JSON.stringify({ ...post, op: "post" }));
});

test("a withdrawal whose key is null gets a random one", async (t) => {
  const { client, requests } = await scripted(t, [answer(200, { position: 1 })]);
  await client.withdraw("a", null);
  assert.match(JSON.parse(requests[0].body).key, /^[0-9a-f]{32}$/);
});
