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

  /** The answers that a block prints. `ID` lasts, as it would in one terminal. */
  async function type(script) {
    const shell = terminal(`${script}\nprintf '\\n%s' "$ID"`);
    assert.equal(await shell.status, 0, shell.err);
    const lines = shell.out.split("\n");
    env.ID = lines.pop();
    const answers = lines.filter((line) => line.startsWith("{")).map((line) => JSON.parse(line));
    for (const { detail } of answers) assert.equal(detail, undefined);
    return answers;
  }
  const list = async (script) => (await type(script))[0].matches.map(({ text }) => text);
  const state = () => JSON.parse(readFileSync("state.json", "utf8"));
  const notifierPasses = (answers) => until(() => assert.ok(state().point.after >= answers.at(-1).position));

  await whenReady(terminal(`exec ${next("sh")} --port ${PORT}`));
  await type(next("sh"));
  assert.deepEqual(await list(next("sh")), ["Old bike"]);

  next("js");
  const notify = `exec ${next("sh")}`;
  const notifier = terminal(notify);
  await until(() => assert.ok(state().point.after > 0));
  await notifierPasses(await type(next("sh")));
  notifier.child.kill("SIGKILL");
  await notifier.status;
  assert.equal(notifier.out.trim(), next("text"));

  // As if it had crashed before it stored any point, so that both matches come again.
  writeFileSync("state.json", JSON.stringify({ ...state(), point: { after: 0 } }));
  const restarted = terminal(notify);
  await type(next("sh"));
  const read = next("sh");
  await until(async () => assert.deepEqual(await list(read), ["Old bike"]));
  await notifierPasses(await type(read));
  restarted.child.kill("SIGKILL");
  await restarted.status;
  assert.equal(restarted.out, "");

  const client = new Nearwatch(URL_OF_GATEWAY);
  const place = { lat: 52.52, lon: 13.4 };
  const search = (owner, keyword) => client.subscribe({ ...place, keywords: [keyword], k: 1, owner });

  await t.test("a listing from while the notifier was down alerts once, though two searches find it", async () => {
    await search("ann", "blue");
    const receipt = await client.put({ ...place, id: "105", text: "Blue bike", attributes: { price: 5 } });
    const resumed = terminal(notify);
    await notifierPasses([receipt]);
    resumed.child.kill();
    await resumed.status;
    assert.equal(resumed.out, "ann: Blue bike, new at 5\n");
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
    assert.deepEqual(await type(next("sh")), [{ subscriptions: [] }]);
    assert.deepEqual((await everyone()).sort(), bobs.toSorted());
    for await (const { id } of client.subscriptions({ owner: "bob & co", limit: 100 })) await client.unsubscribe(id);
    assert.deepEqual(await everyone(), []);
  });

  assert.deepEqual(blocks, []);
});
