// The page's form, its drawn area and its alerts, in a real browser, on a single server.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Nearwatch } from "../../main/client/nearwatch.js";
import { until } from "../until.js";
import { noteGoneRows, openPage } from "./browser.js";
import { startSingle } from "./processes.js";

test("the page's searches", async (t) => {
  const url = await startSingle(t);
  const client = new Nearwatch(url);
  const { page, complaints } = await openPage(t, url);
  const put = (id, lat, lon, price = 50, more = {}) =>
    client.put({ id, lat, lon, text: id, attributes: { price }, ...more });
  const expectTexts = (selector, ...texts) =>
    until(async () => assert.deepEqual(await page.locator(selector).allTextContents(), texts));
  const expectList = (...texts) => expectTexts("#matches li:not(.gone) .text", ...texts);
  const subscription = () => page.getAttribute("#matches", "data-subscription");

  async function ask(fields) {
    for (const [id, text] of Object.entries(fields)) await page.fill(`#${id}`, text);
    await page.click("#watch");
  }

  await Promise.all([put("bike", 0.01, 0), put("sofa", 0.02, 0)]);
  await page.click("#filters summary");
  await page.check("#existing");

  await t.test("reads “or” as its heading writes it", async () => {
    await ask({ keywords: "bike or sofa", pin: "0, 0" });
    await expectList("bike", "sofa");
  });

  await t.test("says why a list may be empty", async () => {
    await ask({ keywords: "bike sofa" });
    await page.locator("#hint", { hasText: "“bike sofa” is one phrase" }).waitFor();
    await ask({ keywords: "bike", where: "Price <= 100" });
    await page.locator("#hint", { hasText: "capitals included" }).waitFor();
  });

  await t.test("refuses in the form's words", async () => {
    const refusals = [
      [{ keywords: "", where: "" }, /^Type a keyword/],
      [{ keywords: "bike, iphone -case" }, /Entry 2 of “Keywords”/],
      [{ keywords: "bike", where: `size = ${"x".repeat(200)}` }, /“size” in “Attributes”/],
      [{ where: "", drop: "x".repeat(200) }, /“And for a drop in”/],
      [{ drop: "", pin: "120, 10" }, /^A pin is/],
    ];
    for (const [fields, words] of refusals) {
      await ask(fields);
      await until(async () => assert.match(await page.textContent("#problem"), words));
    }
    await page.uncheck("#alert");
    await ask({ keywords: "bike, sofa", pin: "0, 0" });
    await expectList("bike", "sofa");
  });

  await t.test("keeps a zoom that was made by keyboard", async () => {
    await page.press("#map .leaflet-control-zoom-in", "Enter");
    await page.click("#fit");
  });

  await t.test("counts down by the gateway's clock", async () => {
    await page.clock.install({ time: Date.now() + 300_000 });
    await page.reload();
    const goneRows = await noteGoneRows(page);
    await put("old sofa", 0.001, 0, 5, { expires_at: new Date(Date.now() + 280_000).toISOString() });
    await page.locator("#matches time", { hasText: /^[2-5] min left$/ }).waitFor();
    await client.withdraw("old sofa");
    await until(async () => assert.deepEqual(await goneRows(), ["old sofa: gone"]));
    await page.click("#filters summary");
  });

  await t.test("takes back a failed Stop's error though the stream never broke", async () => {
    await page.route("**/v1/batch", (route) => route.fulfill({ status: 503 }));
    await page.click("#stop");
    await page.locator("#problem", { hasText: "Stop failed" }).waitFor();
    await page.unrouteAll({ behavior: "wait" });
    await page.locator("#problem").waitFor({ state: "hidden" });
    await expectList("bike", "sofa");
  });

  await t.test("shows the load that status shows", async () => {
    const json = await client.call("GET", "/v1/cluster");
    json.nodes.find(({ role }) => role === "matcher").expected_load = 0.123;
    await page.route("**/v1/cluster", (route) => route.fulfill({ json }));
    await page.locator("#matchers .number", { hasText: /^123$/ }).waitFor();
    await page.unrouteAll({ behavior: "wait" });
  });

  await t.test("finds only what lies in a drawn area, also after a reload", async () => {
    const before = await subscription();
    await page.fill("#keywords", "");
    await page.click("#draw");
    await page.click("#map", { position: { x: 100, y: 100 } });
    await page.keyboard.press("Escape");
    assert.equal(await page.locator(".corner").count(), 0);
    await page.click("#draw");
    await page.dblclick("#map", { position: { x: 60, y: 200 } });
    await page.click("#map", { position: { x: 260, y: 200 } });
    assert.ok(await page.isDisabled("#draw"));
    await page.click("#map", { position: { x: 60, y: 400 } });
    assert.equal(await subscription(), before);
    await page.click("#draw");
    await until(async () => assert.notEqual(await subscription(), before));

    const [[west, north], [east], [, south]] = (await client.read(await subscription())).area.coordinates[0];
    const at = (share) => [north + share * (south - north), west + share * (east - west)];
    await put("outside", ...at(0.6));
    await put("inside", ...at(0.4));
    await expectList("inside");
    await page.reload();
    await expectList("inside");
    assert.equal(await page.locator("#map .area").count(), 1);
    assert.match(await page.textContent("#watched"), /^Anything in the area/);

    await page.fill("#keywords", "inside, outside");
    await page.click("#undraw");
    await expectList("outside", "inside");
    assert.equal(await page.locator("#map .area").count(), 0);
  });

  await t.test("lists its own alerts, also those beyond the list and those that came while it was hidden", async () => {
    await client.subscribe({ lat: 0, lon: 0, keywords: ["sofa"], alert: {} });
    await page.click("#filters summary");
    await ask({ keywords: "bike", k: "1", where: "price <= 100", drop: "price" });
    await expectList("bike");
    await put("far bike", 5, 0, 80);
    await put("far sofa", 5, 0);
    await put("<b>dear</b> bike", 6, 0, 200);
    await put("<b>dear</b> bike", 6, 0, 90);
    await expectTexts("#alert-rows .text", "<b>dear</b> bike", "far bike");

    const setHidden = (value) =>
      page.evaluate((value) => {
        Object.defineProperty(document, "hidden", { value, configurable: true });
        document.dispatchEvent(new Event("visibilitychange"));
      }, value);
    await setHidden(true);
    await put("far bike", 5, 0, 70);
    await setHidden(false);
    await expectTexts("#alert-rows .chip", "dropped", "now matches", "new");
    await expectTexts("#alert-rows .facts", "price 80 70", "price 200 90", "price 80");
    await expectList("bike");
  });

  await t.test("says so if its token may not read alerts", async () => {
    await page.route("**/v1/alerts*", (route) => route.fulfill({ status: 403, json: { status: 403, detail: "no" } }));
    await page.reload();
    await page.locator("#alert-problem", { hasText: "cannot show" }).waitFor();
    await expectList("bike");
    await page.click("#stop");
    await page.locator("#alerts").waitFor({ state: "hidden" });
  });

  await t.test("threw nothing", () => assert.deepEqual(complaints, []));
});
