import { NearwatchError } from "./error.js";

/** A gateway that is cut off from its cluster still sends comments. It is left after this many silences. */
const SILENCES_TO_A_STALL = 4;

/**
 * The events of one connection, until it throws because that was closed, fell silent or stalled.
 * @param {() => Promise<Response>} open
 * @param {AbortController} connection
 * @param {number} silenceMs
 */
export async function* events(open, connection, silenceMs) {
  /** @type {<T>(pending: Promise<T>) => Promise<T>} */
  const inTime = (pending) => {
    const silent = () => connection.abort(new NearwatchError(0, `the stream was silent for ${silenceMs} ms`));
    const timer = setTimeout(silent, silenceMs);
    return pending.finally(() => clearTimeout(timer));
  };
  const reader = (await inTime(open())).body?.getReader();
  const decoder = new TextDecoder();
  let lastEventAt = performance.now();
  let rest = "";
  let name = "";
  let data = "";
  while (performance.now() - lastEventAt < SILENCES_TO_A_STALL * silenceMs) {
    const chunk = reader && (await inTime(reader.read())).value;
    if (!chunk) throw new NearwatchError(0, "the stream was closed");
    const lines = (rest + decoder.decode(chunk, { stream: true })).split(/\r?\n/);
    rest = lines.pop() ?? "";
    for (const line of lines) {
      if (line.startsWith("event:")) name = line.slice("event:".length).trim();
      else if (line.startsWith("data:")) data = line.slice("data:".length);
      else if (line === "" && data !== "") {
        yield { name, data: JSON.parse(data) };
        lastEventAt = performance.now();
        data = "";
      }
    }
  }
  throw new NearwatchError(0, "the stream made no progress");
}
