// The page in a real browser, on a cluster whose posts can leave.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Nearwatch } from "../../main/client/nearwatch.js";
import { until } from "../until.js";
import { noteGoneRows, openPage } from "./browser.js";
import { startCluster } from "./processes.js";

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

  await t.test("strikes out what has left, but not what was pushed out", async () => {
    await put("d", 1, 40);
    await expectList("d", "a");
    await client.withdraw("d");
    await expectList("a", "b");
    await put("a", 2, 10, { expires_at: "2999-01-01T00:00:00Z" });
    await page.locator("#matches time", { hasText: /^\d+ days left$/ }).waitFor();
    await page.clock.setSystemTime("2999-01-02");
    await client.withdraw("a");
    await expectList("b", "c");
    assert.deepEqual(await goneRows(), ["d bike: gone", "a bike: expired"]);
    await until(async () => assert.deepEqual(await page.locator("#matches .rank").allTextContents(), ["1", "2"]));
    assert.equal(await page.textContent("#radius"), "4.0 km");
  });

  await t.test("threw nothing", () => assert.deepEqual(complaints, []));
});
