// Types docs/listings.md into a folder that is laid out as the package. Only the port differs.

import assert from "node:assert/strict";
import { mkdirSync, readFileSync, symlinkSync, writeFileSync } from "node:fs";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { Nearwatch } from "../../main/client/nearwatch.js";
import { until } from "../until.js";
import { PORT, SMALL_JVMS, scratchPath, start, whenReady } from "./processes.js";

const source = (path) => fileURLToPath(new URL(`../../../../../${path}`, import.meta.url));
const PAGE = readFileSync(source("docs/listings.md"), "utf8").replaceAll(":7700", `:${PORT}`);
const URL_OF_GATEWAY = `http://127.0.0.1:${PORT}`;

test("the walk-through for a listings site", async (t) => {
  mkdirSync(scratchPath("package/lib"), { recursive: true });
  process.chdir(scratchPath("package"));
  symlinkSync(source("bin"), "bin");
  symlinkSync(source("clients/web/src/main/client"), "lib/nearwatch-client");

  const blocks = [...PAGE.matchAll(/(?:`(?<file>\S+)`:\n\n)?```(?<kind>\w+)\n(?<text>.*?)\n```/gs)];
  function next(kind) {
    const { groups } = blocks.shift();
    assert.equal(groups.kind, kind);
    if (kind === "js") writeFileSync(groups.file, groups.text);
    return groups.text;
  }

  const env = { NEARWATCH_URL: URL_OF_GATEWAY, NEARWATCH_JAVA_OPTS: SMALL_JVMS };
  const terminal = (script) => start(t, ["sh", "-ec", script], env);

  /** The answers that a block prints. */
  async function type(script) {
    const shell = terminal(script);
    assert.equal(await shell.status, 0, shell.err);
    const lines = shell.out.split("\n");
    const answers = lines.filter((line) => line.startsWith("{")).map((line) => JSON.parse(line));
    for (const { detail } of answers) assert.equal(detail, undefined);
    return answers;
  }
  const placeIn = (file) => JSON.parse(readFileSync(file, "utf8"));
  async function printedUpTo(program, isPast) {
    await until(() => assert.ok(isPast()));
    program.child.kill("SIGKILL");
    await program.status;
    return program.out.split("\n").slice(0, -1);
  }

  await whenReady(terminal(`exec ${next("sh")} --port ${PORT}`));
  await type(next("sh"));
  const forward = `exec ${next("sh")}`;
  const forwarded = (program, { position }) => printedUpTo(program, () => placeIn("alerts.state").position >= position);
  const forwarder = terminal(forward);
  await until(() => placeIn("alerts.state"));
  const printed = await forwarded(forwarder, (await type(next("sh"))).at(-1));
  const shown = next("text").split("\n");
  assert.equal(printed.length, shown.length);
  for (const [index, line] of shown.entries()) {
    assert.match(printed[index], new RegExp(`^${line.replace(/[{}[\]]/g, "\\$&").replaceAll("…", ".*")}$`));
  }

  const client = new Nearwatch(URL_OF_GATEWAY);
  const place = { lat: 52.52, lon: 13.4 };
  const search = (owner, keyword) => client.subscribe({ ...place, keywords: [keyword], k: 5, owner, existing: true });

  await t.test("a listing from while forward was down alerts, and the client hears the same", async (reading) => {
    const receipt = await client.put({ ...place, id: "3", text: "Blue bike", attributes: { price: 5 } });
    const heard = await new Promise((onAlerts, reject) => {
      const alerts = client.alerts({ onAlerts }, { after: receipt.position - 1 });
      alerts.done.catch(reject);
      reading.after(alerts.close);
    });
    assert.equal(heard.post.text, "Blue bike");
    const lines = await forwarded(terminal(forward), receipt);
    assert.deepEqual(lines.map(JSON.parse), [heard]);
  });

  const deleteAccount = next("sh");
  next("js");

  await t.test("the notifier tells of what enters a list, and goes on from its place", async () => {
    await search("ann", "blue");
    for (const id of ["4", "5"]) {
      const notifier = terminal("exec node notifier.mjs");
      const { position } = await client.put({ ...place, id, text: `Blue lamp ${id}` });
      const lines = await printedUpTo(notifier, () => placeIn("state.json").after >= position);
      assert.deepEqual(lines, [`ann: Blue lamp ${id}`]);
    }
  });

  const bobs = (await Promise.all(Array.from({ length: 250 }, () => search("bob & co", "sofa")))).map(({ id }) => id);

  await t.test("the parts of the changes have each subscription once", async (parts) => {
    const { position } = await client.put({ ...place, id: "106", text: "Sofa" });
    const follow = (part) =>
      new Promise((resolve, reject) => {
        const ids = new Set();
        const listener = { onChange: ({ id }) => ids.add(id), onProgress: (at) => at >= position && resolve([...ids]) };
        const changes = client.changes(listener, { after: position - 1, part, parts: 3 });
        changes.done.catch(reject);
        parts.after(changes.close);
      });
    assert.deepEqual((await Promise.all([0, 1, 2].map(follow))).flat().sort(), bobs.toSorted());
  });

  await t.test("deleting an account ends its searches, over many pages, and no others", async () => {
    const everyone = async () => {
      const ids = [];
      for await (const { id } of client.subscriptions({ limit: 100 })) ids.push(id);
      return ids;
    };
    await type(deleteAccount);
    assert.deepEqual((await everyone()).sort(), bobs.toSorted());
    for await (const { id } of client.subscriptions({ owner: "bob & co", limit: 100 })) await client.unsubscribe(id);
    assert.deepEqual(await everyone(), []);
  });

  assert.deepEqual(blocks, []);
});
