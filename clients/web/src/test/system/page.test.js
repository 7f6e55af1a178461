// The page in a real browser, on a cluster with keys and no store.

import assert from "node:assert/strict";
import { readFileSync } from "node:fs";
import { test } from "node:test";
import { AWKWARD_DATA } from "../awkward-data.js";
import { until } from "../until.js";
import { openPage } from "./browser.js";
import { pretendLarge } from "./large-cluster.js";
import { nearwatch, scratchPath, startCluster } from "./processes.js";

const K = 3;
const MARKUP = "bike <img src=x onerror=alert(1)> <b>bold</b> &amp;";

test("the page", async (t) => {
  const keys = scratchPath("keys");
  assert.equal(await nearwatch(t, "keys", keys).status, 0);
  const token = (kind) => readFileSync(`${keys}/${kind}.tokens`, "utf8").match(/^[^#\s]+$/m)[0];
  const cluster = await startCluster(t, "--keys", keys, "--matchers", "2", "--gateways", "2", "--stores", "0");
  const { page, complaints } = await openPage(t, cluster.gateways[0]);

  /** Calls the gateway that the page does not use. */
  async function call(method, path, data) {
    const headers = { authorization: `Bearer ${token("operate")}`, "nearwatch-seen": "0" };
    const answer = await page.request.fetch(cluster.gateways[1] + path, { method, headers, data });
    return { status: answer.status(), ...(await answer.json()) };
  }

  const bikes = [];
  let lastPosition = 0;

  /** Posts due north of the pin, so that the order of distances needs no geometry. */
  async function post(kmNorth, text) {
    const [lat, lon] = (await page.textContent("#watched")).split(" near ")[1].split(",").map(Number);
    await until(async () => {
      const stored = await call("POST", "/v1/posts", { id: text, lat: lat + kmNorth / 111.195, lon, text });
      assert.ok(stored.position > lastPosition, stored.detail);
      lastPosition = stored.position;
    });
    if (text.includes("bike")) bikes.push({ kmNorth, text });
  }

  async function expectTheNearest() {
    await until(async () => assert.ok((await page.textContent("#position")).replaceAll(",", "") >= lastPosition));
    const nearest = bikes.toSorted((a, b) => a.kmNorth - b.kmNorth).slice(0, K);
    assert.deepEqual(
      await page.locator("#matches .text").allTextContents(),
      nearest.map(({ text }) => text),
    );
    assert.equal(await page.locator("#map .rank").count(), nearest.length);
    assert.equal(await page.textContent("#radius"), nearest.length < K ? "anywhere" : `${nearest.at(-1).kmNorth}.0 km`);
  }

  const subscription = () => page.getAttribute("#matches", "data-subscription");
  const badge = (text) => page.locator("#link", { hasText: text }).waitFor();

  /** The circle lies within the map, fills much of it, and has the pin at its middle. */
  const expectTheRadiusToFit = () =>
    until(async () => {
      const [map, circle, pin] = await Promise.all(
        ["#map", ".radius", ".pin"].map((s) => page.locator(s).boundingBox()),
      );
      assert.ok(circle.x >= map.x && circle.x + circle.width <= map.x + map.width);
      assert.ok(circle.y >= map.y && circle.y + circle.height <= map.y + map.height);
      assert.ok(circle.width > 0.35 * Math.min(map.width, map.height));
      assert.ok(Math.abs(circle.x + circle.width / 2 - pin.x - pin.width / 2) < 3);
    });

  async function logIn(withToken) {
    await page.fill("#token", withToken);
    await page.press("#token", "Enter");
  }

  await t.test("asks for a token, and shows the cluster only to an operator", async () => {
    await logIn("wrong");
    await page.getByText("That token is not accepted.").waitFor();
    await logIn(token("subscribe"));
    await page.click("#other-token");
    await logIn(token("operate"));
    await page.locator("#matchers li", { hasText: "matcher-2" }).waitFor();
  });

  await t.test("has no demo controls outside the demo", async () => {
    assert.equal(await page.isVisible("#demo"), false);
    assert.equal((await call("GET", "/demo")).status, 404);
    assert.equal((await call("POST", "/demo/kill")).status, 404);
  });

  await t.test("says why a subscription is refused", async () => {
    await page.fill("#keywords", "a, b, c, d, e, f");
    await page.click("#map");
    await page.locator("#problem", { hasText: /“Keywords”.*5/ }).waitFor();
  });

  await t.test("lists the nearest posts, as text", async () => {
    await page.fill("#keywords", "bike, tandem");
    await page.fill("#k", `${K}`);
    await page.click("#map");
    await page.locator("#link", { hasText: "live" }).waitFor();
    await post(50, "Blue bike");
    await post(2, MARKUP);
    await post(1, "A sofa");
    await expectTheNearest();
    await post(90, "Far bike");
    await post(40, "Old bike");
    await expectTheNearest();
    assert.equal(await page.locator("#matches img, #matches b").count(), 0);
  });

  await t.test("fits the map to the radius, until the visitor moves it", async () => {
    await expectTheRadiusToFit();
    await page.click(".leaflet-control-zoom-in");
    await page.locator(".leaflet-zoom-anim").waitFor({ state: "detached" });
    await page.click("#fit");
    await expectTheRadiusToFit();
  });

  await t.test("keeps the list and its pin when an edit is refused, and the new place in the form", async () => {
    const [id, pin] = [await subscription(), await page.inputValue("#pin")];
    for (const keywords of ["", "a, b, c, d, e, f"]) {
      await page.fill("#keywords", keywords);
      await page.click("#map", { position: { x: 100, y: 300 } });
      assert.notEqual(await page.inputValue("#pin"), pin);
    }
    await page.locator("#problem", { hasText: "The list is unchanged" }).waitFor();
    assert.equal(await subscription(), id);
    assert.notEqual(await page.inputValue("#pin"), pin);
    assert.equal(await page.locator(".proposed").count(), 1);
    await post(45, "Green bike");
    await expectTheNearest();
    await expectTheRadiusToFit();
  });

  await t.test("keeps its subscription over a reload", async () => {
    const id = await subscription();
    await page.reload();
    await page.locator("#login[open]").waitFor();
    await logIn(token("operate"));
    await badge("live");
    assert.equal(await subscription(), id);
    assert.equal(await page.inputValue("#keywords"), "bike, tandem");
    await expectTheNearest();
    await expectTheRadiusToFit();
  });

  await t.test("does not say live while its stream moves but is behind", async () => {
    const read = /\/v1\/subscriptions\/[^/]+$/;
    await page.route(read, (route) =>
      route.fulfill({ json: { id: route.request().url().split("/").pop(), position: 2 ** 50, matches: [] } }),
    );
    await badge("held up");
    assert.match(await page.textContent("#stale"), /^the cluster is behind\. .* since \d\d:\d\d/);
    await page.unroute(read);
    await badge("live");
  });

  await t.test("shows a post whatever its data and its text hold", async () => {
    const [lat, lon] = (await page.inputValue("#pin")).split(",").map(Number);
    const text = "bike \u0085\u2028\u001b";
    const data = `[${AWKWARD_DATA.filter((each) => each.length < 62)},${"7".repeat(15_000)}]`;
    const body = `{"lat":${lat + 35 / 111.195},"lon":${lon},"text":${JSON.stringify(text)},"data":${data}}`;
    lastPosition = (await call("POST", "/v1/posts", Buffer.from(body))).position;
    bikes.push({ kmNorth: 35, text });
    await expectTheNearest();
  });

  await t.test("says when its stream is held up", async () => {
    cluster.kill("router-1", "SIGSTOP");
    try {
      await post(33, "Held bike");
      await badge("held up");
      await page.locator("#stale", { hasText: /^[^.]*router/ }).waitFor();
      assert.ok(await page.isVisible("#matches.stale"));
    } finally {
      cluster.kill("router-1", "SIGCONT");
    }
    await page.locator("#link", { hasText: "live" }).waitFor();
    await expectTheNearest();
  });

  await t.test("stays right when the matcher that serves it is killed", async () => {
    const serving = await until(async () => {
      const { nodes } = await call("GET", "/v1/cluster");
      return nodes.find(({ role, results_sent_total }) => role === "matcher" && results_sent_total > 0).name;
    });
    cluster.kill(serving);
    await post(30, "Red bike");
    await expectTheNearest();
    await page.locator("#matchers li", { hasText: `${serving}down` }).waitFor();
  });

  await t.test("catches up when its gateway has restarted", async () => {
    cluster.kill("gateway-1");
    await page.locator("#link", { hasText: "reconnecting" }).waitFor();
    await expectTheNearest();
    await post(20, "Racing bike");
    await post(10, "Folding bike");
    cluster.restart("gateway-1");
    await expectTheNearest();
  });

  await t.test("fits a phone, with hundreds of matchers", async () => {
    await page.setViewportSize({ width: 360, height: 740 });
    await pretendLarge(page, 600);
    await page.locator("#matcher-summary", { hasText: "598 up, 2 down; busiest 1.5" }).waitFor();
    assert.equal(await page.locator("#matcher-cells i").count(), 600);
    const names = await page.locator("#matchers .name").allTextContents();
    assert.deepEqual([names.length, ...names.slice(0, 3)], [8, "matcher-599", "matcher-600", "matcher-42"]);
    assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 360);
    await expectTheRadiusToFit();
    await page.unrouteAll({ behavior: "wait" });
  });

  await t.test("has its list on a small phone's first screen", async (small) => {
    await page.setViewportSize({ width: 320, height: 568 });
    small.after(() => page.setViewportSize({ width: 360, height: 740 }));
    await badge("live");
    const bottom = () => document.getElementById("matches").getBoundingClientRect().bottom + scrollY;
    await until(async () => assert.ok((await page.evaluate(bottom)) <= 568));
  });

  await t.test("unsubscribes when the pin moves, and when it is stopped", async () => {
    const expectGone = (id) =>
      until(async () => assert.equal((await call("GET", `/v1/subscriptions/${id}`)).status, 410));
    const first = await subscription();
    await page.fill("#keywords", "2,5 Zimmer,loft");
    await page.click("#map", { position: { x: 200, y: 60 } });
    await expectGone(first);
    assert.deepEqual(await page.locator("#watched .chip").allTextContents(), ["2,5 Zimmer", "loft"]);
    assert.equal(await page.locator("#matches li").count(), 0);
    const second = await subscription();
    await page.click("#stop");
    await expectGone(second);
    assert.equal(await page.locator(".pin").count(), 0);
  });

  await t.test("lets go of a subscription that has ended elsewhere", async () => {
    await page.click("#ask .primary");
    await badge("live");
    await call("DELETE", `/v1/subscriptions/${await subscription()}`);
    await page.locator("#problem", { hasText: "ended elsewhere" }).waitFor();
    await badge("no pin");
    assert.equal(await page.evaluate(() => localStorage.length), 0);
  });

  await t.test("says that earlier posts need a store", async () => {
    await page.check("#existing");
    await page.click("#ask .primary");
    await page.locator("#problem", { hasText: "needs a store" }).waitFor();
    await page.uncheck("#existing");
  });

  await t.test("filters, shows attributes as text, and keeps its filters over a reload", async () => {
    const fields = { keywords: "sofa", pin: "0, 0", within: "2.5", all: "red", none: "torn" };
    await page.click("#filters summary");
    await page.fill("#where", "price < 100");
    await page.click("#ask .primary");
    await page.locator("#problem", { hasText: "“price < 100” needs" }).waitFor();
    fields.where = "price <= 100, seats = 2 or 3";
    for (const [id, text] of Object.entries(fields)) await page.fill(`#${id}`, text);
    await page.click("#ask .primary");
    await badge("live");
    const sofa = { lat: 0.01, lon: 0, text: "Red sofa", attributes: { price: 100, seats: 3, "<b>": MARKUP } };
    const others = [{ lat: 0.03 }, { text: "Blue sofa" }, { text: "Torn red sofa" }];
    others.push({ attributes: { price: 101, seats: 2 } }, { attributes: { price: 1, seats: "2" } });
    for (const [i, other] of [...others, {}].entries()) {
      await until(async () =>
        assert.ok((await call("POST", "/v1/posts", { ...sofa, ...other, id: `s${i}` })).position),
      );
    }
    await page.reload();
    await page.locator("#login[open]").waitFor();
    await logIn(token("operate"));
    await badge("live");
    const shown = await page.locator("#matches .attribute").allTextContents();
    assert.deepEqual(shown, ["price 100", "seats 3", `<b> ${MARKUP}`]);
    assert.equal(await page.textContent("#radius"), "2.5 km");
    for (const [id, text] of Object.entries(fields)) assert.equal(await page.inputValue(`#${id}`), text);
  });

  await t.test("threw nothing, and fetched nothing from elsewhere", () => assert.deepEqual(complaints, []));
});
