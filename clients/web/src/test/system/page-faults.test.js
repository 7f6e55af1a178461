// The page in a real browser, when its calls or its storage fail.

import assert from "node:assert/strict";
import { rmSync } from "node:fs";
import { test } from "node:test";
import { until } from "../until.js";
import { openPage } from "./browser.js";
import { PORT, scratchPath, startCluster } from "./processes.js";

const SMALLEST = ["--matchers", "1", "--gateways", "1"];

test("the page under faults", async (t) => {
  /** @type {import("playwright-core").Page} */
  let page;
  let complaints;
  const url = `http://127.0.0.1:${PORT}`;
  const subscription = () => page.getAttribute("#matches", "data-subscription");
  const shows = (selector, hasText) => page.locator(selector, { hasText }).waitFor();
  const status = async (id) => (await fetch(`${url}/v1/subscriptions/${id}`)).status;

  async function watch(pin) {
    const before = await subscription();
    await page.fill("#keywords", "bike");
    await page.fill("#pin", pin);
    await page.click("#ask .primary");
    await until(async () => assert.notEqual((await subscription()) || before, before));
    await shows("#link", "live");
    return subscription();
  }

  const refuseUnsubscribes = () =>
    page.route("**/v1/batch", (route) =>
      route.request().postData()?.includes("unsubscribe")
        ? route.fulfill({ status: 403, json: { status: 403, detail: "not with this token" } })
        : route.fallback(),
    );

  await t.test("on a first cluster", async (first) => {
    await startCluster(first, ...SMALLEST);
    ({ page, complaints } = await openPage(t, url));

    await first.test("takes back a pin that it has written", async () => {
      await watch("0.0000001, 0");
      assert.equal(await page.inputValue("#pin"), "0.0000001, 0");
    });

    await first.test("says that it is held up though the clock has been set back", async () => {
      await watch("0.5, 0.5");
      await page.evaluate(() => {
        const now = Date.now;
        Date.now = () => now() - 3_600_000;
      });
      await page.route(/\/v1\/subscriptions\/[^/]+$/, (route) => route.abort());
      await shows("#link", "held up");
      await page.unrouteAll({ behavior: "wait" });
      await shows("#link", "live");
    });

    // A clock that was set back passes the time of the last proof again. This one stays there.
    await first.test("says that it is held up though the clock shows no time passing", async () => {
      await page.evaluate(() => {
        const now = Date.now();
        globalThis.runningNow = Date.now;
        Date.now = () => now;
      });
      await watch("0.6, 0.6");
      await page.route(/\/v1\/subscriptions\/[^/]+$/, (route) => route.abort());
      await shows("#link", "held up");
      await page.unrouteAll({ behavior: "wait" });
      await page.evaluate(() => {
        Date.now = globalThis.runningNow;
      });
      await shows("#link", "live");
    });

    await first.test("keeps a subscription that Stop could not end", async () => {
      const id = await watch("1, 1");
      await refuseUnsubscribes();
      await page.click("#stop");
      await shows("#problem", "not with this token");
      assert.equal(await subscription(), id);
      await page.unrouteAll({ behavior: "wait" });
      await page.click("#stop");
      await shows("#link", "no pin");
      assert.equal(await status(id), 410);
      assert.equal(await page.textContent("#problem"), "");
    });

    await first.test("does not take a proxy's 404 for a Stop, and tells of a later end", async () => {
      const id = await watch("1.1, 1.1");
      await page.route("**/v1/batch", (route) => route.fulfill({ status: 404, body: "<html>Not Found</html>" }));
      await page.click("#stop");
      await shows("#problem", "Stop failed").finally(() => page.unrouteAll({ behavior: "wait" }));
      assert.equal(await subscription(), id);
      await fetch(`${url}/v1/subscriptions/${id}`, { method: "DELETE" });
      await shows("#problem", "ended elsewhere");
    });

    await first.test("keeps its subscription if Watch changes nothing", async () => {
      const id = await watch("1.2, 1.2");
      await page.fill("#pin", "1.20 1.20");
      await page.click("#ask .primary");
      await page.locator("#ask[aria-busy=false]").waitFor();
      assert.equal(await subscription(), id);
    });

    await first.test("pins the middle of the map on Enter", async () => {
      const id = await watch("1.3, 1.3");
      await page.press("#map", "Enter");
      await until(async () => assert.notEqual(await subscription(), id));
      const [map, pin] = await Promise.all(["#map", ".pin"].map((each) => page.locator(each).boundingBox()));
      assert.ok(Math.hypot(pin.x + 9 - map.x - map.width / 2, pin.y + 9 - map.y - map.height / 2) < 3);
    });

    await first.test("loses no subscription to a tab that hears of the last one's end too late", async () => {
      const old = await watch("1.5, 1.5");
      const stale = await page.evaluate(() => ({ ...localStorage }));
      const living = await watch("1.6, 1.6");
      await until(async () => assert.equal(await status(old), 410));
      // A browser gives each tab a copy of the storage, which takes other tabs' changes late.
      await page.evaluate((copy) => sessionStorage.setItem("stale", JSON.stringify(copy)), stale);
      await page.addInitScript(() => {
        const copy = JSON.parse(sessionStorage.getItem("stale") ?? "null");
        sessionStorage.removeItem("stale");
        if (!copy) return;
        const writes = localStorage;
        Object.setPrototypeOf(copy, {
          getItem: (key) => copy[key] ?? null,
          setItem: (key, value) => writes.setItem(key, value),
          removeItem: (key) => writes.removeItem(key),
        });
        Object.defineProperty(window, "localStorage", { value: copy });
      });
      await page.reload();
      await shows("#problem", "ended elsewhere");

      await page.reload();
      await until(async () => assert.equal(await subscription(), living));
    });

    await first.test("ends a replaced subscription at the next visit, if it could not at once", async () => {
      const old = await watch("2, 2");
      await refuseUnsubscribes();
      await watch("3, 3");
      await shows("#problem", "earlier subscription");
      await page.unrouteAll({ behavior: "wait" });
      await page.reload();
      await until(async () => assert.equal(await status(old), 410));
    });

    await first.test("finds its subscription though the call for the demo fails", async () => {
      const id = await watch("4, 4");
      await page.route("**/demo", (route) => route.abort());
      await page.reload();
      await shows("#link", "live");
      assert.equal(await subscription(), id);
      await page.unrouteAll({ behavior: "wait" });
    });

    await first.test("says that it waits for the cluster, and takes that back", async () => {
      await page.route("**/v1/batch", (route) => route.abort());
      await page.fill("#pin", "4.5, 4.5");
      await page.click("#ask .primary");
      await shows("#problem", "Still trying");
      await page.unrouteAll({ behavior: "wait" });
      await until(async () => assert.equal(await page.textContent("#problem"), ""));
    });

    await first.test("takes back a complaint about the form when that is edited", async () => {
      await page.fill("#pin", "here");
      await page.click("#ask .primary");
      await shows("#problem", "latitude");
      await page.fill("#pin", "5, 5");
      assert.equal(await page.textContent("#problem"), "");
    });

    await first.test("works with storage blocked, and marks a post that it cuts", async () => {
      await page.addInitScript(() =>
        Object.defineProperty(window, "localStorage", {
          get() {
            throw new DOMException("blocked", "SecurityError");
          },
        }),
      );
      await page.reload();
      await watch("6, 6");
      const body = JSON.stringify({ id: "long", lat: 6, lon: 6, text: "a long bike ".repeat(100) });
      await until(async () => assert.ok((await fetch(`${url}/v1/posts`, { method: "POST", body })).ok));
      const clamp = await page.locator("#matches .text").evaluate((text) => getComputedStyle(text).webkitLineClamp);
      assert.equal(clamp, "3");
    });
  });

  await t.test("lets go of its subscription when the cluster is replaced by an empty one", async (second) => {
    rmSync(scratchPath("cluster"), { recursive: true });
    await startCluster(second, ...SMALLEST);
    await shows("#problem", "does not know the subscription");
  });

  await t.test("threw nothing", () => assert.deepEqual(complaints, []));
});
