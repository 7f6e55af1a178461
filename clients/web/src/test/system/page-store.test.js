// The page in a real browser, on a cluster whose posts can leave.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Nearwatch } from "../../main/client/nearwatch.js";
import { until } from "../until.js";
import { noteGoneRows, openPage } from "./browser.js";
import { startCluster } from "./processes.js";

/** Of a colour such as "rgb(1, 2, 3)", from 0 to 1. */
function luminance(colour) {
  const [red, green, blue] = colour.match(/\d+/g).map((part) => ((part / 255 + 0.055) / 1.055) ** 2.4);
  return 0.2126 * red + 0.7152 * green + 0.0722 * blue;
}

test("the page with a store", async (t) => {
  const { gateways } = await startCluster(t, "--matchers", "1", "--gateways", "1", "--stores", "1");
  const client = new Nearwatch(gateways);
  const { page, complaints } = await openPage(t, gateways[0]);
  const goneRows = await noteGoneRows(page);
  const put = (id, kmNorth, price, more) =>
    client.put({ id, lat: kmNorth / 111.195, lon: 0, text: `${id} bike`, attributes: { price }, ...more });
  const expectList = (...ids) =>
    until(async () =>
      assert.deepEqual(
        await page.locator("#matches li:not(.gone) .text").allTextContents(),
        ids.map((id) => `${id} bike`),
      ),
    );

  await t.test("starts full with earlier posts", async () => {
    await Promise.all([put("a", 2, 10), put("b", 3, 20), put("c", 4, 30)]);
    await page.fill("#keywords", "bike");
    await page.fill("#k", "2");
    await page.fill("#pin", "0, 0");
    await page.check("#existing");
    await page.click("#ask .primary");
    await expectList("a", "b");
  });

  await t.test("shows an edit in its row, with the old value", async () => {
    await put("b", 3, 15);
    await page.locator("#matches .attribute:has(del)", { hasText: "price 20 15" }).waitFor();
    await expectList("a", "b");
  });

  await t.test("gives a new value the contrast that small text needs", async () => {
    const ink = await page.locator("#matches del + .value").evaluate((value) => getComputedStyle(value).color);
    const paper = await page
      .locator(".figures div")
      .first()
      .evaluate((box) => getComputedStyle(box).backgroundColor);
    assert.ok((luminance(paper) + 0.05) / (luminance(ink) + 0.05) >= 4.5, `${ink} on ${paper}`);
  });

  await t.test("strikes out what has left, but not what was pushed out", async () => {
    await put("d", 1, 40);
    await expectList("d", "a");
    await client.withdraw("d");
    await expectList("a", "b");
    await put("a", 2, 10, { expires_at: "2999-01-01T00:00:00Z" });
    await page.locator("#matches time", { hasText: /^\d+ days left$/ }).waitFor();
    await put("a", 2, 10, { expires_at: new Date(Date.now() + 5000).toISOString() });
    await expectList("b", "c");
    assert.deepEqual(await goneRows(), ["d bike: gone", "a bike: expired"]);
    await until(async () => assert.deepEqual(await page.locator("#matches .rank").allTextContents(), ["1", "2"]));
    assert.equal(await page.textContent("#radius"), "4.0 km");
  });

  await t.test("follows the radius until a key moves the map", async () => {
    await page.press("#map", "Tab");
    assert.ok(await page.isHidden("#fit"));
    await page.press("#map", "ArrowLeft");
    await page.click("#fit");
  });

  await t.test("refuses a filter in the form's own words", async () => {
    await page.click("#filters summary");
    await page.fill("#within", "-1");
    assert.equal(await page.locator("#within:invalid").count(), 1);
    await page.fill("#within", "");
    await page.fill("#none", [..."abcdefghijklmnopqrstuvwxyz"].join(", "));
    await page.click("#ask .primary");
    await page.locator("#problem", { hasText: "“With none of”" }).waitFor();
  });

  await t.test("shows a paused planner, warnings and every problem", async () => {
    const changed = { paused: true, warnings: ["one zone"], problems: ["a", "b", "c", "d", "the fifth"] };
    const json = { ...(await client.call("GET", "/v1/cluster")), ...changed };
    await page.route("**/v1/cluster", (route) => route.fulfill({ json }));
    await page.locator("#cluster-warning", { hasText: /paused\s+one zone/ }).waitFor();
    await page.getByText("and 2 more").click();
    await page.getByText("the fifth").waitFor();
    assert.match(await page.textContent("#moves"), /moves in all/);
    await page.unrouteAll({ behavior: "wait" });
  });

  await t.test("takes back a failed Stop's error once the list is live again", async () => {
    await page.route("**/v1/**", (route) => route.abort());
    await page.reload();
    await page.click("#stop");
    await page.locator("#problem", { hasText: "Stop failed" }).waitFor();
    await page.unrouteAll({ behavior: "wait" });
    await expectList("b", "c");
    await page.locator("#problem").waitFor({ state: "hidden" });
  });

  await t.test("says that Stop is waiting, and then keeps the focus", async () => {
    const held = [];
    await page.route("**/v1/batch", (route) => held.push(route));
    await page.click("#stop");
    await until(() => assert.notEqual(held.length, 0));
    assert.equal(await page.textContent("#stop"), "Stopping");
    await page.unrouteAll();
    await page.locator("#watch:focus").waitFor();
  });

  await t.test("threw nothing", () => assert.deepEqual(complaints, []));
});
