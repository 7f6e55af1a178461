// What the page keeps of its alerts and its area, in a real browser, on a single server.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Nearwatch } from "../../main/client/nearwatch.js";
import { until } from "../until.js";
import { openPage } from "./browser.js";
import { startSingle } from "./processes.js";

test("the page's alerts and area", async (t) => {
  const url = await startSingle(t);
  const client = new Nearwatch(url);
  const { page, complaints } = await openPage(t, url);
  const subscription = () => page.getAttribute("#matches", "data-subscription");
  const search = async () => client.read(await subscription());
  const expectText = (selector, text) => until(async () => assert.equal(await page.textContent(selector), text));
  let bikes = 0;

  async function putBikes(count) {
    for (let i = 0; i < count; i++) await client.put({ id: `${++bikes}`, lat: 1, lon: 1, text: `bike ${bikes}` });
  }

  async function expectAlerts() {
    const latest = Array.from({ length: Math.min(10, bikes) }, (_, i) => `bike ${bikes - i}`);
    await until(async () => assert.deepEqual(await page.locator("#alert-rows .text").allTextContents(), latest));
    await expectText("#alert-count", `${bikes} alerts`);
  }

  async function replacing(action) {
    const before = await subscription();
    await action();
    await until(async () => assert.notEqual(await subscription(), before));
  }

  async function clickCorners(...corners) {
    for (const [x, y] of corners) await page.click("#map", { position: { x, y } });
  }

  const drawAt = (x) =>
    replacing(async () => {
      await page.click("#draw");
      await clickCorners([x, 200], [x + 100, 200], [x, 300], [x + 2, 201]);
    });

  await t.test("keeps its alerts through a reload, and gets those of a visit elsewhere", async () => {
    await page.click("#filters summary");
    await page.check("#alert");
    await page.fill("#keywords", "bike");
    await page.fill("#pin", "0, 0");
    await replacing(() => page.click("#watch"));
    await putBikes(3);
    await expectAlerts();

    await Promise.all([page.reload(), putBikes(6)]);
    await expectAlerts();

    await page.goto("about:blank");
    await putBikes(15);
    await page.goto(url);
    await expectAlerts();
    await expectText("#alert-hint", "And 14 before these.");
  });

  await t.test("keeps them when only the length of the list changes", async () => {
    await page.fill("#k", "3");
    await Promise.all([replacing(() => page.click("#watch")), putBikes(4)]);
    await putBikes(4);
    await until(async () => assert.equal(await page.locator("#matches li:not(.gone)").count(), 3));
    await expectAlerts();
    await page.reload();
    await expectAlerts();
    assert.equal(await page.inputValue("#k"), "3");
  });

  await t.test("gives a redrawn area a pin of its own, and takes no corners in a line", async () => {
    await page.fill("#pin", "");
    await page.fill("#keywords", "");
    await page.click("#draw");
    await clickCorners([100, 200], [150, 200], [200, 200]);
    assert.ok(await page.isDisabled("#draw"));
    await page.click("#undraw");
    await drawAt(60);
    await page.reload();
    await drawAt(300);

    const { lon, area } = await search();
    const [[west], [east]] = area.coordinates[0];
    assert.ok(west < lon && lon < east, `${lon} lies between ${west} and ${east}`);
    await expectText("#alert-hint", "None yet. Every new match will come here.");
  });

  await t.test("goes on offering to remove an area that is all of the search", async () => {
    await page.click("#undraw");
    await page.locator("#problem", { hasText: /^Type a keyword.*unchanged/ }).waitFor();
    assert.ok(await page.isVisible("#undraw"));
    await page.reload();
  });

  await t.test("takes a double click for one", async () => {
    const { id, lat, lon } = await search();
    await page.fill("#keywords", "bike");
    await page.click("#draw");
    await page.dblclick("#undraw");
    assert.notEqual(await page.inputValue("#area"), "");
    assert.equal(await subscription(), id);

    await replacing(() => page.click("#undraw"));
    await page.locator("#undraw").waitFor({ state: "hidden" });
    await page.mouse.down({ clickCount: 2 });
    await page.mouse.up({ clickCount: 2 });
    assert.deepEqual((await page.inputValue("#pin")).split(",").map(Number), [lat, lon]);
    await page.reload();
  });

  await t.test("shows the area that the next search will have, after Stop", async () => {
    await drawAt(100);
    await replacing(() => page.click("#stop"));
    assert.equal(await page.locator("#map .area").count(), 1);
    assert.ok(await page.isVisible("#undraw"));
  });

  await t.test("threw nothing", () => assert.deepEqual(complaints, []));
});
