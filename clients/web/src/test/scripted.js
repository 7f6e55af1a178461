// A scripted server, which stands in for two gateways under two paths.

import { once } from "node:events";
import { createServer } from "node:http";
import { text } from "node:stream/consumers";
import { Nearwatch } from "../main/client/nearwatch.js";

export const POST = { lat: 1, lon: 2, text: "bike" };

/** Each request but an empty batch takes the next step of the script. The last step is repeated. */
export async function scripted(t, script, options = {}) {
  const requests = [];
  const server = createServer(async (request, response) => {
    const body = await text(request);
    if (request.url.endsWith("/v1/batch") && body === "") return response.end();
    const { authorization, "nearwatch-seen": seen } = request.headers;
    requests.push({ url: request.url, body, authorization, seen });
    (script.length > 1 ? script.shift() : script[0])(response, body);
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  t.after(() => server.close().closeAllConnections());
  const url = `http://127.0.0.1:${server.address().port}`;
  return { requests, client: new Nearwatch([`${url}/a`, `${url}/b/`], options) };
}

export const lines = (values) => values.map((value) => `${JSON.stringify(value)}\n`).join("");
export const problem = (status, more) => ({ status, detail: "no", ...more });
export const answer =
  (status, ...values) =>
  (response) =>
    response.writeHead(status).end(lines(status < 400 ? values : [problem(status, values[0])]));
export const badGateway = (response) => response.writeHead(502).end("<html>Bad Gateway</html>");
export const cut = (response) => response.destroy();
export const closing =
  (...events) =>
  (response) =>
    response.end(events.join(""));
export const hanging =
  (...events) =>
  (response) =>
    response.write(events.join(""));

export const event = (name, data) => `event: ${name}\nid: ${data.position}\ndata: ${JSON.stringify(data)}\n\n`;
export const match = (position) => ({ id: `p${position}`, position, text: "vélo 🚲" });
export const delta = (position, order, added) => {
  const insertions = added.flatMap((post, index) => [order.indexOf(post), index, 1.5]);
  return event("results", { position, changes: [[0, order.length, ...insertions]], posts: added.map(match) });
};
export const end = (position, id = "s") => event("end", { id, position, reason: "unsubscribed" });

/** Everything that a watch tells its listener, once it is done. */
export async function hear(client, ids, options) {
  const heard = { results: [], progress: [], ends: [], interruptions: [] };
  const listener = {
    onResult: ({ position, matches }) => heard.results.push([position, ...matches.map(({ id }) => id)]),
    onProgress: (position) => heard.progress.push(position),
    onEnd: (id) => heard.ends.push(id),
    onInterruption: ({ message }) => heard.interruptions.push(message),
  };
  await client.watch(ids, listener, options).done;
  return heard;
}

/** Starts a watch, and waits for this many of its turns. */
export function turns(t, client, id, count, listener = {}) {
  return new Promise((resolve) => {
    let left = count;
    t.after(client.watch(id, { onResult: () => {}, onProgress: () => --left || resolve(), ...listener }).close);
  });
}
