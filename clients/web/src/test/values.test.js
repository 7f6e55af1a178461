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

const [USER, TWIN] = ["1234567890123456789", "1234567890123456790"];
const COPIES = [
  (search) => search,
  (search) => ({ ...search }),
  structuredClone,
  (search) => JSON.parse(JSON.stringify(search)),
];

/** Reads or lists a search with these members, edits a copy of it, and gives the same members as they are sent back. */
async function resent(t, members, copy, edit, isListed = false) {
  const search = `{"id":"s","since":1,"position":2,${members}}`;
  const { client, requests } = await scripted(t, [
    (response) => response.end(isListed ? `{"subscriptions":[{"id":"r"},${search}]}` : search),
    answer(200, { position: 3 }),
  ]);
  const edited = copy(isListed ? (await client.subscriptionPage()).subscriptions[1] : await client.read("s"));
  edit(edited);
  await client.resubscribe("s", edited);
  return requests[1].body.replace(/^.*"key":"\w+",?|}$/g, "");
}

test("a search that is sent back has every edit and every other digit, however it was copied", async (t) => {
  const whole = `"where":{"seller":{"not":[${USER},${TWIN}]}},"data":{"a":1.10,"a":-0.0,"b":${USER}}`;
  const cases = [
    [whole, (search) => Object.assign(search, { paused: true }), whole],
    [`"data":${USER}`, () => {}, `"data":${USER}`],
    [`"data":{"a":1}`, (search) => delete search.data && Reflect.deleteProperty(search, "dataJson"), ""],
    [`"data":{"a":1}`, (search) => Object.assign(search.data, { a: true }), `"data":{"a":true}`],
    [`"data":{"a":1.10}`, (search) => Object.assign(search.data, { b: 1.1 }), `"data":{"a":1.10,"b":1.1}`],
    [`"data":{"a":${USER}}`, (search) => Object.assign(search, { data: [search.data.a] }), `"data":[${USER}]`],
    [`"where":{"a":[1,${USER}]}`, (search) => search.where.a.shift(), `"where":{"a":[${USER}]}`],
    [`"where":{"a":${USER},"b":${TWIN}}`, (search) => delete search.where.a, `"where":{"b":${TWIN}}`],
  ];
  for (const [members, edit, sent] of cases) {
    for (const [index, copy] of COPIES.entries()) {
      assert.equal(await resent(t, members, copy, edit, index % 2 === 1), sent);
    }
  }
  assert.equal(await resent(t, `"data":[1e400,1]`, COPIES[0], (search) => search.data.pop()), `"data":[1e400]`);
  assert.equal(
    await resent(t, `"data":1.0`, COPIES[3], (search) => Object.assign(search, { dataJson: "2.0" })),
    `"data":2.0`,
  );
});

test("dataJson still stands in for data, unless it was only saved", async (t) => {
  const inPlace = ({ data, ...rest }) => ({ ...rest, dataJson: "1.0" });
  assert.equal(await resent(t, `"data":1.0`, inPlace, () => {}), `"data":1.0`);
  await assert.rejects(
    resent(t, `"data":1.0`, COPIES[3], (search) => delete search.data),
    /remove both/,
  );
});

test("a search whose digits are in doubt is refused", async (t) => {
  const twins = resent(t, `"where":{"a":[${USER},${TWIN}]}`, COPIES[0], (search) => search.where.a.shift());
  await assert.rejects(twins, { status: 400, message: new RegExp(`may be ${USER} or ${TWIN}`) });
  const picked = resent(
    t,
    `"data":${USER}`,
    ({ data }) => ({ data }),
    () => {},
  );
  await assert.rejects(picked, { status: 400, message: /in data may have been rounded/ });
});
