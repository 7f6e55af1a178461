import { jsonOrNothing, NearwatchError } from "./error.js";
import { Patience } from "./patience.js";
import { randomName } from "./random-name.js";

/** Under the 1 MiB that nginx lets through. */
const PIECE_BYTES = 1_000_000;

/** A gateway takes no more. Such a body has too many ids, and is sent whole to hear that. */
const MOST_PIECES = 8;

/** Then that gateway may have gone. It is enough for the widest watch and a dozen gateways. */
const MOST_SENT = 50;

/** How long after a piece was last taken 429s are passed over. A gateway then lets others in. */
const BUSY_MS = 5000;

/** 64 kbit/s. A piece then takes the two minutes that a gateway allows a request. */
const LEAST_BYTES_A_MS = 8;

/** @typedef {(query: string, body: BodyInit, waitMs: number) => Promise<Response>} Send */

/**
 * A watch's request, in pieces if it is too long for a proxy. A balancer may send each piece to another gateway,
 * so it goes on with what the gateway that is furthest along still lacks. If a piece goes round to one gateway
 * twice with no gain, the one that was ahead may be gone, and this one takes its place.
 *
 * A slow uplink cannot be told from a silent gateway. So a request may take twice as long as the slowest one lately,
 * as far as its size can explain that.
 */
export class Upload {
  #body = "";
  #name = "";
  /** Of the requests that began the last stream, and of all since. */
  #slowestMs = 0;

  /**
   * Gives the answer that is the stream.
   * @param {string} body
   * @param {number} answerMs How long a short request waits for its answer.
   * @param {Send} send
   */
  async send(body, answerMs, send) {
    let slowestMs = 0;
    const stream = await this.#sendAll(body, async (query, piece) => {
      const mostMs = answerMs + piece.length / LEAST_BYTES_A_MS;
      const askedAt = performance.now();
      try {
        return await send(query, piece, Math.floor(Math.min(Math.max(answerMs, 2 * this.#slowestMs), mostMs)));
      } finally {
        slowestMs = Math.max(slowestMs, performance.now() - askedAt);
        this.#slowestMs = Math.max(this.#slowestMs, slowestMs);
      }
    });
    this.#slowestMs = slowestMs;
    return stream;
  }

  /**
   * @param {string} body
   * @param {(query: string, piece: BodyInit & {length: number}) => Promise<Response>} send
   */
  async #sendAll(body, send) {
    const bytes = new TextEncoder().encode(body);
    const count = Math.ceil(bytes.length / PIECE_BYTES);
    if (count === 1 || count > MOST_PIECES) return send("", body);
    // The same body keeps its name, so that the gateways' pieces of it still count.
    if (body !== this.#body) this.#name = randomName();
    this.#body = body;
    let fewest = Array.from({ length: count }, (_, piece) => piece);
    let busy = new Patience(BUSY_MS);
    const heardSinceGain = new Set();
    for (let sent = 0; sent < MOST_SENT; sent++) {
      const [piece] = fewest;
      const answer = await send(
        `&upload=${this.#name}&piece=${piece}&pieces=${count}`,
        bytes.slice(piece * PIECE_BYTES, (piece + 1) * PIECE_BYTES),
      ).catch((cause) => {
        // A busy gateway's refusal of one piece ends no try, since the next may reach the one that has some.
        if (cause.status !== 429 || cause.headers.has("nearwatch-whole") || fewest.length === count) throw cause;
        return busy.waitOut(cause);
      });
      if (!answer) continue;
      if (answer.status !== 202) return answer;
      busy = new Patience(BUSY_MS);
      const { lacks, gateway } = jsonOrNothing(await answer.text()) ?? {};
      if (!(lacks?.[0] < count)) throw new NearwatchError(502, "the answer to a piece of the watch was incomplete");
      if (lacks.length < fewest.length || heardSinceGain.has(gateway)) {
        fewest = lacks;
        heardSinceGain.clear();
      } else if (gateway) {
        heardSinceGain.add(gateway);
      }
    }
    throw new NearwatchError(0, "no gateway has got all pieces of the watch");
  }
}
