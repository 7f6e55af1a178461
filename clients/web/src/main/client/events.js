import { NearwatchError } from "./error.js";

/** @import { Pulse } from "./pulse.js" */

/** @typedef {<T>(pending: Promise<T>, ms?: number) => Promise<T>} InTime Ends the connection if this takes too long. */

/** Stands among the events where the stream turned out to be held up. No event's name has a line break. */
export const HELD_UP = "held\nup";

/** Comes before a connection's events, with its run as data, and as id any position after which it begins. */
export const BEGUN = "has\nbegun";

/** The same, where the gateway has set the request's positions aside, so that lower ones may follow. */
export const AFRESH = "begun\nafresh";

/**
 * The events of one connection, until it throws because that was closed, fell silent or stalled.
 * @param {(inTime: InTime) => Promise<Response>} open
 * @param {AbortController} connection
 * @param {Pulse} pulse
 * @param {number} silenceMs How long to wait for a byte.
 * @param {number} openSilenceMs The same, once the stream is open.
 */
export async function* events(open, connection, pulse, silenceMs, openSilenceMs) {
  let limitMs = silenceMs;
  /** @type {InTime} */
  const inTime = (pending, ms = limitMs) => {
    const silent = () => connection.abort(new NearwatchError(0, `the stream was silent for ${ms} ms`));
    const timer = setTimeout(silent, ms);
    return pending.finally(() => clearTimeout(timer));
  };
  const { body, headers } = await open(inTime);
  const reader = body?.getReader();
  limitMs = openSilenceMs;
  const decoder = new TextDecoder();
  let rest = "";
  let name = "";
  let id = "";
  let data = "";
  pulse.connected();
  yield {
    name: headers.has("nearwatch-afresh") ? AFRESH : BEGUN,
    data: headers.get("nearwatch-run") ?? "",
    id: headers.get("nearwatch-after") ?? "",
  };
  for (;;) {
    const askedAt = performance.now();
    const chunk = reader && (await inTime(reader.read())).value;
    if (!chunk) throw new NearwatchError(0, "the stream was closed");
    if (pulse.waited(performance.now() - askedAt)) yield { name: HELD_UP, data: "" };
    const lines = (rest + decoder.decode(chunk, { stream: true })).split(/\r?\n/);
    rest = lines.pop() ?? "";
    for (const line of lines) {
      if (line.startsWith("event:")) name = line.slice("event:".length).trim();
      else if (line.startsWith("id:")) id = line.slice("id:".length).trim();
      else if (line.startsWith("data:")) data = line.slice("data:".length);
      else if (line === "" && data !== "") {
        yield { name, data, id };
        pulse.heardEvent();
        data = "";
      }
    }
  }
}
