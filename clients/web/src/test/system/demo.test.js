// `nearwatch demo` in a real browser.

import assert from "node:assert/strict";
import { test } from "node:test";
import { Nearwatch } from "../../main/client/nearwatch.js";
import { until } from "../until.js";
import { noteGoneRows, openPage } from "./browser.js";
import { nearwatch, PORT, whenReady } from "./processes.js";

test("the demo", async (t) => {
  const url = await whenReady(nearwatch(t, "demo", "--port", `${PORT}`));
  const { page, complaints } = await openPage(t, url);
  const get = async (path) => (await fetch(url + path)).json();
  const shown = async (id) => Number((await page.textContent(id)).replace(/[^\d.]/g, ""));

  await t.test("refuses its buttons to other origins", async () => {
    const before = await get("/demo");
    for (const origin of ["https://elsewhere.example", `http://127.0.0.1:${PORT + 1}`, "null"]) {
      for (const button of ["surge", "hotspot", "kill", "take-down/listing-0"]) {
        assert.equal((await fetch(`${url}/demo/${button}`, { method: "POST", headers: { origin } })).status, 403);
      }
    }
    assert.equal((await fetch(`${url}/demo/kill`)).status, 405);
    assert.deepEqual(await get("/demo"), before);
  });

  await t.test("fills the list with readable posts after one click", async () => {
    await page.locator("#demo").waitFor();
    await page.click("#map");
    await page.locator("#matches li").nth(7).waitFor();
    for (const text of await page.locator("#matches .text").allTextContents()) assert.match(text, /^\w+ bike, /);
  });

  await t.test("takes the nearest listing down", async () => {
    const [request] = await Promise.all([page.waitForRequest("**/take-down/*"), page.click("#take-down")]);
    const id = request.url().split("/").at(-1);
    assert.match(id, /^listing-\d+$/);
    await page.locator(`#take-down:not([value="${id}"])`).waitFor();
    // Every listing leaves in the end, but nothing else would remove this one.
    const [lat, lon] = (await page.inputValue("#pin")).split(",").map(Number);
    await new Nearwatch(url).put({ id: "a/scam é", lat, lon, text: "Stolen bike" });
    await page.locator("#matches li", { hasText: "Stolen bike" }).waitFor();
    await page.click("#take-down");
    await page.locator("#matches li", { hasText: "Stolen bike" }).waitFor({ state: "detached" });
  });

  await t.test("takes only one listing down for a double click", async () => {
    const asked = [];
    page.on("request", (request) => request.url().includes("/take-down/") && asked.push(request.url()));
    await page.dblclick("#take-down");
    await page.waitForRequest("**/demo");
    await until(() => assert.equal(asked.length, 1));
  });

  await t.test("acts once for a held key, and for a double click on any button", async () => {
    const asked = [];
    await page.route(/demo\/\w/, async (route) => {
      asked.push(route.request().url().split("/")[4]);
      await route.fulfill({ json: await get("/demo") });
    });
    await page.focus("#take-down:enabled");
    for (let repeat = 0; repeat < 5; repeat++) await page.keyboard.down("Enter");
    await page.keyboard.up("Enter");
    for (const button of ["surge", "hotspot"]) await page.dblclick(`[data-press=${button}]`);
    await page.click("[data-press=kill]");
    await until(() => assert.deepEqual(asked, ["take-down", "surge", "hotspot", "kill"]));
    await page.unrouteAll({ behavior: "wait" });
  });

  await t.test("gets its buttons though the first call for them fails", async () => {
    await page.route("**/demo", (route) => route.abort(), { times: 1 });
    await page.reload();
    await page.locator("#take-down:enabled").waitFor();
  });

  await t.test("can be read on a phone", async (phone) => {
    const desktop = page.viewportSize();
    phone.after(() => page.setViewportSize(desktop));
    await page.setViewportSize({ width: 360, height: 740 });
    await page.route("**/demo/hotspot", async (route) => route.fulfill({ json: await get("/demo") }), { times: 1 });
    await page.click("[data-press=hotspot]");
    await until(async () => {
      const names = await page
        .locator(".city span:visible")
        .evaluateAll((all) => all.map((it) => it.getBoundingClientRect().toJSON()));
      const meet = (a, b) => a.x < b.x + b.width && b.x < a.x + a.width && a.y < b.y + b.height && b.y < a.y + a.height;
      assert.ok(names.length > 3 && (await page.locator(".city.crowded").count()) > 0);
      assert.ok(names.every((a) => names.every((b) => a === b || !meet(a, b))));
    });
    const sizes = await page
      .locator("#demo :is(button, small)")
      .evaluateAll((all) => all.map((it) => getComputedStyle(it).fontSize));
    assert.deepEqual([...new Set(sizes)], ["12px"]);
    // Both at one moment, since a banner may come or go.
    const tops = (all) => all.map((it) => it.getBoundingClientRect().top);
    const [radius, list] = await page.locator("#radius, #matches").evaluateAll(tops);
    assert.ok(radius < list, `${radius} is above ${list}`);
    await page.getByRole("application", { name: /groups/ }).waitFor();
  });

  await t.test("says why a button failed, and takes that back", async () => {
    await page.route("**/demo/hotspot", (route) =>
      route.fulfill({ status: 409, json: { status: 409, detail: "not now" } }),
    );
    await page.click("[data-press=hotspot]");
    await page.getByText("not now").waitFor();
    await page.unrouteAll({ behavior: "wait" });
    await page.click("[data-press=hotspot]");
    await page.getByText("not now").waitFor({ state: "detached" });
  });

  const goneRows = await noteGoneRows(page);

  await t.test("shows the cluster at work", async () => {
    for (const id of ["#post-rate", "#fan-out", "#freshness"])
      await until(async () => assert.ok((await shown(id)) > 0));
    await page.locator("#groups", { hasText: /^([4-9]|\d\d+) groups/ }).waitFor();
    await page
      .locator("#events time", { hasText: /\d\d:\d\d:\d\d/ })
      .first()
      .waitFor();
    await page.locator("#events small", { hasText: /\w/ }).first().waitFor();
  });

  await t.test("brings a surge, moves the hotspot, kills a matcher, and heals", async () => {
    const { hotspot } = await get("/demo");
    await page.click("[data-press=surge]");
    await page.locator("[data-press=surge]:disabled").waitFor();
    assert.equal((await fetch(`${url}/demo/surge`, { method: "POST" })).status, 409);
    await until(async () => assert.ok((await shown("#subscriptions")) > 27_000));
    await page.click("[data-press=hotspot]");
    await until(async () => assert.notDeepEqual((await get("/demo")).hotspot, hotspot));
    await until(async () => {
      const { name } = (await get("/demo")).hotspot;
      const [map, glow, city] = await Promise.all(
        ["#map", ".hotspot", `.city:has-text("${name}")`].map((s) => page.locator(s).boundingBox()),
      );
      assert.ok(Math.hypot(glow.x + 45 - city.x - 8, glow.y + 45 - city.y - 8) < 3);
      assert.ok(city.x > map.x && city.x < map.x + map.width && city.y > map.y && city.y < map.y + map.height);
    });
    await page.click("[data-press=kill]");
    await page.locator("[data-press=kill]:disabled").waitFor();
    const desktop = page.viewportSize();
    await page.setViewportSize({ width: 390, height: 700 });
    await page.locator("[data-press=kill] small", { hasText: "is dead" }).waitFor();
    await page.setViewportSize(desktop);
    await page.locator("#matchers .down").first().waitFor();
    await page.locator("[data-press=kill]:enabled").waitFor();
    await page.locator("#matchers .down").first().waitFor({ state: "detached" });
    await page.locator("#health", { hasText: /^healthy$/ }).waitFor();
  });

  await t.test("reprices, sells and expires listings", async () => {
    const reasons = new Set();
    await until(async () => {
      const feed = await fetch(`${url}/v1/feed?after=${(await get("/v1/cluster")).position - 1000}`);
      for (const [, reason] of (await feed.text()).matchAll(/"reason":"(\w+)"/g)) reasons.add(reason);
      assert.deepEqual([...reasons].sort(), ["expired", "replaced", "withdrawn"]);
    });
    await page.locator("#matches del").first().waitFor();
    await until(async () => assert.notDeepEqual(await goneRows(), []));
    assert.deepEqual(complaints, []);
  });
});
