import { beforeSending, foreignAnswer, jsonOrNothing, NearwatchError, refusal } from "./error.js";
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
   * @param {(answer: any) => boolean} isOwn Tells a gateway's answer from what a proxy may send in its place.
   */
  async call(method, path, isOwn) {
    const patience = new Patience(this.patienceMs);
    for (;;) {
      const gateway = this.current;
      try {
        const text = await this.ask(gateway, method, path);
        if (!isOwn(jsonOrNothing(text))) throw foreignAnswer();
        return text;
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
   * @param {number} gateway
   * @param {string} path
   * @param {RequestInit} request
   */
  async send(gateway, path, request) {
    // A redirect that was followed could turn a write into a GET, and lead to anybody's answer.
    const answer = await fetch(this.urls[gateway] + path, { headers: this.headers, redirect: "manual", ...request });
    if (answer.ok) return answer;
    const problem = jsonOrNothing(await answer.text());
    // A browser hides which redirect it was.
    const status = answer.type === "opaqueredirect" ? 300 : answer.status;
    throw Object.defineProperty(refusal(status, problem), "headers", { value: answer.headers });
  }

  /**
   * @param {number} gateway
   * @param {any} cause Whatever a try has thrown.
   */
  named(gateway, cause) {
    if (cause instanceof NearwatchError) return cause;
    const why = cause.cause?.message ?? cause.message;
    const failure = new NearwatchError(0, `no answer from ${this.urls[gateway]}: ${why}`);
    // Node tells this, and a browser does not.
    return cause.cause?.code === "ECONNREFUSED" ? beforeSending(failure) : failure;
  }

  /**
   * Names a failure. If it may pass, turns to the next gateway, unless another caller already has.
   * @param {number} gateway
   * @param {any} cause
   */
  blame(gateway, cause) {
    const failure = this.named(gateway, cause);
    if (failure.passing && this.current === gateway) this.current = (gateway + 1) % this.urls.length;
    return failure;
  }
}
