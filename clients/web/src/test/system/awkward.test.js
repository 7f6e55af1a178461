// Whatever a gateway accepts, both clients send and deliver. The command line stands for the Java client.

import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { test } from "node:test";
import { Nearwatch } from "../../main/client/nearwatch.js";
import { AWKWARD_DATA } from "../awkward-data.js";
import { until } from "../until.js";
import { openPage } from "./browser.js";
import { nearwatch, scratchPath, startCluster } from "./processes.js";

const LINE_BREAKS = "\u0085\u2028\u2029";
const AWKWARD_TEXT = `\ud83d \u0000\u001b[2J\u007f\u009b\r\n\ndata: ${LINE_BREAKS} \udeb2`;

test("awkward posts", async (t) => {
  const [url] = (await startCluster(t, "--matchers", "1", "--gateways", "1")).gateways;
  const client = new Nearwatch(url);
  const java = (...args) => nearwatch(t, ...args, "--url", url);

  /** Watches with both clients, sends the posts, and gives what each client shows in the end. */
  async function watchWhile(keyword, count, send) {
    const { id } = await client.subscribe({ lat: 0, lon: 0, keywords: [keyword], k: 20 });
    let matches = [];
    const watch = client.watch(id, { onResult: (result) => ({ matches } = result) });
    const [json, plain] = [java("watch", "--json", id), java("watch", id)];
    await send();
    const lastLine = () => json.out.split("\n").at(-2);
    await until(() => assert.equal(matches.length, count));
    await until(() => assert.equal(JSON.parse(lastLine()).matches.length, count));
    await until(() => assert.equal(plain.out.split("as of").at(-1).split("\n").length, count + 2));
    const once = java("watch", "--json", "--once", id);
    assert.equal(await once.status, 0, once.err);
    assert.deepEqual(JSON.parse(once.out).matches, JSON.parse(lastLine()).matches);
    const stream = await fetch(`${url}/v1/subscriptions/${id}/events`);
    await client.unsubscribe(id);
    await watch.done;
    assert.deepEqual([await json.status, await plain.status], [0, 0]);
    for (const text of [json.out, plain.out, await stream.text()]) assert.doesNotMatch(text, /[\u0085\u2028\u2029]/);
    return { matches, line: lastLine() };
  }

  await t.test("data and text come back as they were given", async () => {
    const text = `bike ${AWKWARD_TEXT}`;
    const { matches, line } = await watchWhile("bike", 2 * AWKWARD_DATA.length, async () => {
      const rows = AWKWARD_DATA.map((data) => `{"lat":1,"lon":0,"text":${JSON.stringify(text)},"data":${data}}`);
      writeFileSync(scratchPath("posts.ndjson"), rows.join("\n"));
      const sent = java("post", scratchPath("posts.ndjson"));
      assert.equal(await sent.status, 0, sent.err);
      await Promise.all(AWKWARD_DATA.map((dataJson) => client.post({ lat: 2, lon: 0, text, dataJson })));
    });
    assert.deepEqual(
      matches.map(({ dataJson }) => dataJson),
      [...AWKWARD_DATA, ...AWKWARD_DATA],
    );
    for (const data of AWKWARD_DATA) assert.equal(line.split(`"data":${data}}`).length, 3, data.slice(0, 40));
    for (const match of [...matches, ...JSON.parse(line).matches]) assert.equal(match.text, text);
  });

  await t.test("the largest event arrives whole", async () => {
    const fields = { lat: 1, lon: 0, text: "sofa", data: "" };
    const data = "\u0085".repeat(((16 << 10) - JSON.stringify(fields).length) >> 1);
    const body = JSON.stringify({ ...fields, data });
    const { matches, line } = await watchWhile("sofa", 20, async () => {
      for (let i = 0; i < 20; i++) assert.equal((await fetch(`${url}/v1/posts`, { method: "POST", body })).status, 201);
    });
    for (const match of [...matches, ...JSON.parse(line).matches]) assert.equal(match.data, data);
  });

  await t.test("a client sends the largest post", async () => {
    const fields = { lat: 1, lon: 0, text: "desk", data: "" };
    const data = "x".repeat((16 << 10) - JSON.stringify(fields).length);
    await assert.doesNotReject(client.post({ ...fields, data }));
    await assert.rejects(client.post({ ...fields, data: `${data}x` }), { status: 400 });
    writeFileSync(scratchPath("largest.ndjson"), JSON.stringify({ ...fields, data }));
    const sent = java("post", scratchPath("largest.ndjson"));
    assert.equal(await sent.status, 0, sent.err);
  });

  await t.test("two tabs have seven watches each, and still make calls", async (t) => {
    const { id } = await client.subscribe({ lat: 0, lon: 0, keywords: ["lamp"], k: 1 });
    const { page } = await openPage(t, `${url}/healthz`);
    const [other] = await Promise.all([page.waitForEvent("popup"), page.evaluate(() => void open("/healthz"))]);
    await other.waitForLoadState();
    const watchSeven = async (id) => {
      const { Nearwatch } = await import(`${location.origin}/nearwatch.js`);
      globalThis.inPage = new Nearwatch(location.origin);
      globalThis.heard = Array.from({ length: 7 }, () => []);
      const firstCall = (own, tell) =>
        inPage.watch(id, {
          onResult: ({ matches }) => tell(own.push(matches.length) && "result"),
          onInterruption: ({ message }) => tell(message),
        });
      return Promise.all(heard.map((own) => new Promise((tell) => firstCall(own, tell))));
    };
    for (const tab of [page, other]) assert.deepEqual(await tab.evaluate(watchSeven, id), Array(7).fill("result"));
    await other.evaluate(() => inPage.post({ lat: 1, lon: 0, text: "lamp" }));
    for (const tab of [page, other]) {
      await until(async () => assert.deepEqual(await tab.evaluate(() => heard), Array(7).fill([0, 1])));
    }
  });
});
