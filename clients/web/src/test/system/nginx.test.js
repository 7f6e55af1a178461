// Both clients behind nginx. The command line stands for the Java client, which it uses.

import assert from "node:assert/strict";
import { writeFileSync } from "node:fs";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { Nearwatch } from "../../main/client/nearwatch.js";
import { until } from "../until.js";
import { nearwatch, PORT, scratchPath, start, startCluster } from "./processes.js";

const PROXY = `127.0.0.1:${PORT + 50}`;

/** Twice as long as nginx waits for a quiet upstream, and longer than a gateway keeps an idle connection. */
const IDLE_MS = 130_000;

/** Its files go to a scratch folder. All that bears on proxying is left at its default. */
function startNginx(t, upstream) {
  const folders = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"].map(
    (use) => `${use}_temp_path ${scratchPath(use)};`,
  );
  writeFileSync(
    scratchPath("nginx.conf"),
    `daemon off; master_process off; pid ${scratchPath("nginx.pid")}; events {}
     http { access_log off; ${folders.join(" ")}
            server { listen ${PROXY}; location / { proxy_pass ${upstream}; } } }`,
  );
  start(t, ["nginx", "-e", "stderr", "-c", scratchPath("nginx.conf")]);
  return until(async () => assert.equal((await fetch(`http://${PROXY}/readyz`)).status, 200));
}

test("behind nginx", async (t) => {
  const cluster = await startCluster(t, "--matchers", "1", "--gateways", "1");
  await startNginx(t, cluster.gateways[0]);
  const client = new Nearwatch(`http://${PROXY}`);
  const java = (...args) => nearwatch(t, ...args, "--url", `http://${PROXY}`, "--patience", "60");
  const { id } = await client.subscribe({ lat: 0, lon: 0, keywords: ["bike"], k: 5 });

  const results = [];
  const interruptions = [];
  const watch = client.watch(id, {
    onResult: (result) => results.push(result),
    onInterruption: (cause) => interruptions.push(cause),
  });
  t.after(() => watch.close());
  const javaWatch = java("watch", "--json", id);
  const javaResults = () =>
    javaWatch.out
      .split("\n")
      .slice(0, -1)
      .map((line) => JSON.parse(line));

  async function expectBothToShow(...ids) {
    for (const heard of [() => results, javaResults]) {
      await until(() =>
        assert.deepEqual(
          heard()
            .at(-1)
            .matches.map((match) => match.id),
          ids,
        ),
      );
      const positions = heard().map(({ position }) => position);
      assert.deepEqual(
        positions,
        positions.toSorted((a, b) => a - b),
      );
    }
  }

  await t.test("results arrive as they change", async () => {
    await client.post({ id: "first", lat: 4, lon: 0, text: "bike" });
    await expectBothToShow("first");
  });

  await t.test("a watch ends when no one reads its output", async () => {
    const unread = java("watch", id);
    unread.child.stdout.destroy();
    assert.equal(await unread.status, 1);
    assert.match(unread.err, /the output was closed/);
  });

  await t.test("megabytes of posts get through", async () => {
    const posts = Array.from({ length: 3000 }, () => ({ lat: 1, lon: 1, text: "sofa", data: "自転車".repeat(100) }));
    writeFileSync(scratchPath("posts.ndjson"), posts.map((post) => JSON.stringify(post)).join("\n"));
    const sent = java("post", scratchPath("posts.ndjson"));
    await Promise.all(posts.map((post) => client.post(post)));
    assert.equal(await sent.status, 0, sent.err);
  });

  await t.test("the widest watch gets through", async () => {
    const ids = Array.from({ length: 100_000 }, (_, i) => `${i}`.padStart(id.length, "A"));
    const ended = new Set();
    await client.watch(ids, { onResult: assert.fail, onEnd: (id) => ended.add(id) }).done;
    assert.deepEqual(ended, new Set(ids));
  });

  await t.test("both clients recover from 10 s of 502s", async () => {
    cluster.kill("gateway-1");
    await until(() => assert.match(javaWatch.err, /502/));
    await until(() => assert.ok(interruptions.some(({ status }) => status === 502)));
    const posted = client.post({ id: "js", lat: 3, lon: 0, text: "bike" });
    const javaPost = java("post", "--id", "java", "--lat", "2", "--lon", "0", "--text", "bike für zwei");
    await sleep(10_000);
    cluster.restart("gateway-1");
    assert.equal((await posted).id, "js");
    assert.equal(await javaPost.status, 0, javaPost.err);
    await expectBothToShow("java", "js", "first");
    assert.equal(javaResults().at(-1).matches[0].text, "bike für zwei", "even under an ASCII locale");
  });

  await t.test("streams stay open through 130 s without a write", async () => {
    const countInterruptions = () => [interruptions.length, javaWatch.err.split("\n").length];
    const before = countInterruptions();
    const plain = await fetch(`http://${PROXY}/v1/subscriptions/${id}/events`);
    await sleep(IDLE_MS);
    await client.post({ id: "late", lat: 1, lon: 0, text: "bike" });
    await expectBothToShow("late", "java", "js", "first");
    assert.deepEqual(countInterruptions(), before);

    await client.unsubscribe(id);
    assert.match(await plain.text(), /"id":"late".*event: end/s);
    await watch.done;
    assert.equal(await javaWatch.status, 0);
  });
});
