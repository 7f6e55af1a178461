import { jsonOrNothing, NearwatchError, refusal } from "./error.js";
import { Patience } from "./patience.js";

/** A gateway answers within 5 s, if only with a 503. */
export const ANSWER_MS = 10_000;

/** HTTP to a list of gateways. It stays with one until that one fails. */
export class Gateways {
  /**
   * @param {string[]} urls
   * @param {string | undefined} token
   * @param {number} patienceMs
   */
  constructor(urls, token, patienceMs) {
    if (urls.length === 0 || !urls.every((url) => /^https?:\/\/[^/\s]\S*$/.test(url))) {
      throw new TypeError(`each gateway needs a URL such as http://127.0.0.1:7700, got [${urls}]`);
    }
    if (token !== undefined && !/^[!-~]+$/.test(token)) {
      throw new TypeError("a token is one word of printable ASCII");
    }
    this.urls = urls.map((url) => url.replace(/\/+$/, ""));
    this.headers = new Headers(token === undefined ? {} : { authorization: `Bearer ${token}` });
    this.patienceMs = patienceMs;
    this.current = Math.floor(Math.random() * urls.length);
    /** A position that the feed has reached. */
    this.seen = 0;
  }

  /** The same gateways, for a caller that moves among them by itself. */
  fromNext() {
    const other = new Gateways(this.urls, undefined, this.patienceMs);
    other.headers = this.headers;
    other.current = (this.current + 1) % this.urls.length;
    return other;
  }

  /**
   * A call without a body. Passing failures are retried, so it must be repeatable.
   * @param {string} method
   * @param {string} path
   */
  async call(method, path) {
    const patience = new Patience(this.patienceMs);
    for (;;) {
      const gateway = this.current;
      try {
        return await this.ask(gateway, method, path);
      } catch (cause) {
        await patience.waitOut(this.blame(gateway, cause));
      }
    }
  }

  /**
   * One try, which gives the body of a 2xx answer.
   * @param {number} gateway
   * @param {string} method
   * @param {string} path
   * @param {RequestInit} [request]
   */
  async ask(gateway, method, path, request) {
    return (await this.send(gateway, path, { ...request, method, signal: AbortSignal.timeout(ANSWER_MS) })).text();
  }

  /**
   * One try of a batch. It names a position that the feed has reached, so that a gateway can refuse it if a proxy
   * has held it for long. If that position is merely old, a new one is taken at once.
   * @param {number} gateway
   * @param {string} body
   */
  async write(gateway, body) {
    const ask = () => {
      const headers = new Headers(this.headers);
      headers.set("nearwatch-seen", String(this.seen));
      return this.ask(gateway, "POST", "/v1/batch", { body, headers });
    };
    return ask().catch((cause) => (cause.status === 412 ? ask() : Promise.reject(cause)));
  }

  /**
   * @param {number} gateway
   * @param {string} path
   * @param {RequestInit} request
   */
  async send(gateway, path, request) {
    const answer = await fetch(this.urls[gateway] + path, { headers: this.headers, ...request });
    if (answer.ok) return answer;
    const problem = jsonOrNothing(await answer.text());
    if (answer.status === 412) this.seen = problem?.position ?? 0;
    throw Object.defineProperty(refusal(answer.status, problem), "headers", { value: answer.headers });
  }

  /**
   * Names a failure. If it may pass, turns to the next gateway, unless another caller already has.
   * @param {number} gateway
   * @param {any} cause
   */
  blame(gateway, cause) {
    const failure =
      cause instanceof NearwatchError
        ? cause
        : new NearwatchError(0, `no answer from ${this.urls[gateway]}: ${cause.cause?.message ?? cause.message}`);
    if (failure.passing && this.current === gateway) this.current = (gateway + 1) % this.urls.length;
    return failure;
  }
}
