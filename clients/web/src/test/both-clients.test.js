// Plays the cases that the Java client plays too, and compares what happened with them.

import assert from "node:assert/strict";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:http";
import { text } from "node:stream/consumers";
import { test } from "node:test";
import { Nearwatch } from "../main/client/nearwatch.js";
import { POST } from "./scripted.js";

const CASES = new URL("../../../java/src/test/resources/both-clients.txt", import.meta.url);
const SEARCH = { lat: 1, lon: 2, keywords: ["bike"], k: 3 };

const READS = {
  livePost: (client, id) => client.livePost(id),
  read: (client, id) => client.read(id),
  list: (client, owner) => client.subscriptionPage({ owner }),
  call: (client, path) => client.call("GET", path),
};

const WRITES = {
  post: (client, id) => client.post({ ...POST, id }),
  put: (client, id) => client.put({ ...POST, id }),
  putUnder: (client, fence) => client.put({ id: "a", fence }),
  withdraw: (client, id) => client.withdraw(id),
  subscribe: (client, key) => client.subscribe({ ...SEARCH, key }),
  resubscribe: (client, id) => client.resubscribe(id, SEARCH),
  unsubscribe: (client, id) => client.unsubscribe(id),
  price: (client, number) => client.put({ ...POST, id: "a", attributes: { price: Number(number) } }),
  data: (client, number) => client.post({ ...POST, data: [Number(number)] }),
  within: (client, number) => client.subscribe({ ...SEARCH, within_m: Number(number) }),
  max: (client, number) => client.subscribe({ ...SEARCH, where: { price: { max: Number(number) } } }),
};

/** These give their own outcome. */
const TOLD = {
  dataOf: async (client, owner) => (await client.subscriptionPage({ owner })).subscriptions[0].dataJson,
  async alerts(client, from) {
    const heard = [];
    const hear = (...words) => heard.push(words.filter((word) => word !== undefined).join(" "));
    const listener = {
      onAlerts({ post, previous, alerts }) {
        hear("post", post.position, post.dataJson, JSON.stringify(previous?.attributes));
        for (const each of alerts) hear(each.id, each.cause, each.distance_m, each.owner, each.dataJson);
      },
      onResumable: ({ after, run }) => hear("at", after, run),
    };
    const [after, run] = from === "now" ? [] : from.split(".");
    const stream = client.alerts(listener, { after: after && Number(after), run, part: 1, parts: 4 });
    hear(await stream.done.catch(describe));
    return heard.join("; ");
  },
};

function describe({ status, passing, unknownId, oldest }) {
  const gap = oldest === undefined ? "" : `, oldest ${oldest}`;
  return `failed ${status}${passing ? ", passing" : ""}${unknownId ? ", unknown id" : ""}${gap}`;
}

async function outcomeOf(client, line) {
  const [call] = line.split(" -> ");
  const [name, id] = call.replace("& ", "").split(" ");
  try {
    if (name in TOLD) return `${call} -> ${await TOLD[name](client, id)}`;
    const found = await (READS[name] ?? WRITES[name])(client, id);
    return `${call} -> ${name in WRITES ? "stored" : found ? "found" : "none"}`;
  } catch (failure) {
    return `${call} -> ${describe(failure)}`;
  }
}

function requestOf({ method, url, headers }, body) {
  const [path, query] = decodeURIComponent(url).split("?");
  if (path === "/v1/alerts") return `alerts ${query.split("&").sort().join(" ")}`;
  const request = `${method} ${url.replace(/\?(?!id=).*/, "")}`;
  if (request !== "POST /v1/batch") {
    return `${request} ${body}`.replace(/POST \/v1\/sources\/client:[\w-]+\/claim \{}/, "claim").trim();
  }
  const lines = body === "" ? [] : body.split("\n").map((line) => JSON.parse(line));
  const writes = lines.map(({ op, id, key }) => `${op} ${id ?? key}`).join(", ");
  return `batch ${headers["nearwatch-seen"]} ${headers["nearwatch-fence"]?.split("@")[1]} ${writes}`.trim();
}

function bodyOf(status, brief) {
  const problem = '{"status":$1,"detail":"no",$2}';
  return brief
    .replaceAll(" | ", "\n")
    .replace(/^(alerts|progress|other) (.*)/gm, "event: $1\ndata: $2\n\n")
    .replace(/@(\d+)/g, '{"position":$1}')
    .replace(/!(\d+)(.*)/g, status === 200 ? `{"error":${problem}}` : problem)
    .replaceAll(",}", "}");
}

for (const each of readFileSync(CASES, "utf8").split("\n== ").slice(1)) {
  const [name, ...expected] = each.trim().split("\n");
  test(name, { timeout: 120_000 }, async (t) => {
    const script = [...expected];
    const happened = [];
    const server = createServer(async (request, response) => {
      happened.push(`> ${requestOf(request, await text(request))}`);
      if (!script[0]?.startsWith(">")) return response.writeHead(400).end();
      script.shift();
      while (script[0].startsWith("&")) happened.push(outcomeOf(client, script.shift()));
      happened.push(script[0]);
      const [, status, brief] = script.shift().match(/< (\d+) ?(.*)/);
      if (status === "0") return response.destroy();
      response.writeHead(Number(status), { location: "/elsewhere" }).end(bodyOf(Number(status), brief));
    });
    await once(server.listen(0, "127.0.0.1"), "listening");
    t.after(() => server.close().closeAllConnections());
    const patienceMs = name.startsWith("impatient:") ? 0 : 60_000;
    const client = new Nearwatch(`http://127.0.0.1:${server.address().port}`, { patienceMs });
    while (script.length > 0 && !script[0].startsWith(">")) {
      happened.push(outcomeOf(client, script.shift()));
      for (const pending of happened) await pending;
    }
    assert.deepEqual(await Promise.all(happened), expected);
  });
}
