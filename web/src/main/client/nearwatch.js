// A Nearwatch client for browsers and Node 20, in one file so that it can be used as it is.

/**
 * @typedef {object} Post It needs text or keywords.
 * @property {number} lat
 * @property {number} lon
 * @property {string} [text]
 * @property {string[]} [keywords]
 * @property {string} [id] Random if left out.
 * @property {unknown} [data] Any JSON, returned with the post.
 */

/**
 * @typedef {object} Subscription
 * @property {number} lat
 * @property {number} lon
 * @property {string[]} keywords
 * @property {number} k
 * @property {string} [key] Makes a repeat harmless. Random if left out.
 */

/**
 * @typedef {object} Receipt A write is on disk at this position.
 * @property {string} id
 * @property {number} position
 * @property {boolean} duplicate An earlier try had stored it.
 */

/** @typedef {Post & {id: string, position: number, text: string, keywords: string[], distance_m: number}} Match */

/**
 * @typedef {object} Result The exact result as of a position, nearest first.
 * @property {string} id
 * @property {number} position
 * @property {readonly Match[]} matches
 */

/**
 * @typedef {object} Listener Positions never fall, even across reconnects.
 * @property {(result: Result) => void} onResult First for each subscription, then on each change.
 * @property {(position: number) => void} [onProgress] Every latest result is still exact as of here.
 * @property {(id: string, reason: "unsubscribed" | "unknown") => void} [onEnd] The id's last call.
 * @property {(cause: NearwatchError) => void} [onInterruption] The stream is being opened again.
 */

/**
 * @typedef {object} Watch
 * @property {Promise<void>} done Settles when the watch is closed or all its subscriptions have
 *   ended. It rejects if a gateway refuses the watch for good, or if the listener throws.
 * @property {() => void} close No call to the listener follows.
 */

/** A gateway answers within 5 s, if only with a 503. */
const ANSWER_MS = 10_000;
const FIRST_WAIT_MS = 100;
const LONGEST_WAIT_MS = 2000;
const QUEUED_WRITES = 100_000;
const BATCH_LINES = 5000;

/** A character is at most three bytes, so a batch stays under the 1 MiB that nginx lets through. */
const BATCH_CHARS = 256 << 10;
const LINE_CHARS = 64 << 10;

/** A gateway that is cut off from its cluster still sends comments. It is left after this many silences. */
const SILENCES_TO_A_STALL = 4;

/** A call failed for good, or for longer than the client's patience. */
export class NearwatchError extends Error {
  /**
   * @param {number} status
   * @param {string} message
   */
  constructor(status, message) {
    super(message);
    this.name = "NearwatchError";
    /** The HTTP status, or 0 if no gateway answered. */
    this.status = status;
    /** Whether a later try may succeed. The outcome of such a write is unknown. */
    this.passing = status === 0 || status === 408 || status === 429 || status >= 500;
  }
}

/** A connection to a cluster. It stays with one gateway until that one fails. */
export class Nearwatch {
  #gateways;
  #writes;
  #silenceMs;

  /**
   * @param {string | readonly string[]} urls The gateways.
   * @param {object} [options]
   * @param {string} [options.token] A bearer token.
   * @param {number} [options.patienceMs] How long a write or a read is retried: a minute.
   * @param {number} [options.silenceMs] How long a stream may be silent: 8 s.
   */
  constructor(urls, { token, patienceMs = 60_000, silenceMs = 8000 } = {}) {
    this.#gateways = new Gateways([urls].flat(), token?.trim(), patienceMs);
    this.#writes = new WriteBatcher(this.#gateways);
    this.#silenceMs = silenceMs;
  }

  /** @param {Post} post */
  post(post) {
    return this.#writes.add({ ...post, op: "post", id: post.id ?? randomName() });
  }

  /** @param {Subscription} subscription */
  subscribe(subscription) {
    return this.#writes.add({ ...subscription, op: "subscribe", key: subscription.key ?? randomName() });
  }

  /** @param {string} id */
  unsubscribe(id) {
    return this.#writes.add({ op: "unsubscribe", id });
  }

  /**
   * The result as of a position at or past all that was acknowledged or shown before.
   * @param {string} id
   * @returns {Promise<Result & Subscription & {since: number}>}
   */
  read(id) {
    return this.call("GET", `/v1/subscriptions/${encodeURIComponent(id)}`);
  }

  /**
   * Follows up to 100,000 subscriptions, and reconnects until it is closed.
   * @param {string | Iterable<string>} ids
   * @param {Listener} listener
   * @param {object} [options]
   * @param {number} [options.progressMs] The pace of `onProgress`: a second.
   * @param {string} [options.readToken] For one id, in place of the client's token.
   * @returns {Watch}
   */
  watch(ids, listener, { progressMs = 1000, readToken } = {}) {
    const live = new Set(typeof ids === "string" ? [ids] : ids);
    if (readToken !== undefined && live.size !== 1) {
      throw new TypeError(`a read token is for one subscription, got ${live.size}`);
    }
    const silenceMs = this.#silenceMs + Math.max(0, progressMs - 1000);
    const stream = new ResultStream(this.#gateways, live, listener, { progressMs, readToken, silenceMs });
    return { done: stream.run(), close: () => stream.close() };
  }

  /**
   * Any other call that has no body and is safe to repeat, such as `GET /v1/cluster`.
   * @param {string} method
   * @param {string} path
   * @returns {Promise<any>}
   */
  async call(method, path) {
    return JSON.parse(await this.#gateways.call(method, path));
  }
}

/** The waits between the tries of one call: growing, jittered, and limited in all. */
class Patience {
  #waitMs = FIRST_WAIT_MS;
  #deadline;

  /** @param {number} limitMs */
  constructor(limitMs) {
    this.#deadline = performance.now() + limitMs;
  }

  /**
   * Sleeps before the next try, or throws the failure if no try should follow.
   * @param {NearwatchError} failure
   */
  async waitOut(failure) {
    if (!failure.passing || performance.now() >= this.#deadline) throw failure;
    await new Promise((resolve) => setTimeout(resolve, this.#waitMs * (0.5 + Math.random())));
    this.#waitMs = Math.min(2 * this.#waitMs, LONGEST_WAIT_MS);
  }
}

class Gateways {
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

  /**
   * The body of a 2xx answer. Passing failures are retried, so the call must be repeatable.
   * @param {string} method
   * @param {string} path
   * @param {string} [body]
   */
  async call(method, path, body, patience = new Patience(this.patienceMs)) {
    for (;;) {
      const gateway = this.current;
      try {
        const answer = await this.send(gateway, path, { method, body, signal: AbortSignal.timeout(ANSWER_MS) });
        return await answer.text();
      } catch (cause) {
        await patience.waitOut(this.blame(gateway, cause));
      }
    }
  }

  /**
   * @param {number} gateway
   * @param {string} path
   * @param {RequestInit} request
   */
  async send(gateway, path, request) {
    const answer = await fetch(this.urls[gateway] + path, { headers: this.headers, ...request });
    if (answer.ok) return answer;
    throw refusal(answer.status, jsonOrNothing(await answer.text()));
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

/** Sends whatever has gathered as one batch, one batch at a time, so that writes keep their order. */
class WriteBatcher {
  /** @typedef {{json: string, resolve: (receipt: Receipt) => void, reject: (cause: unknown) => void}} Line */

  /** @type {Line[]} */
  #queue = [];
  #sending = false;
  #gateways;

  /** @param {Gateways} gateways */
  constructor(gateways) {
    this.#gateways = gateways;
  }

  /**
   * @param {object} write
   * @returns {Promise<Receipt>}
   */
  add(write) {
    return new Promise((resolve, reject) => {
      const json = JSON.stringify(write);
      if (json.length > LINE_CHARS) {
        throw new NearwatchError(413, `a write is at most 16 KiB, got ${json.length} characters`);
      }
      if (this.#queue.length >= QUEUED_WRITES) {
        throw new NearwatchError(429, `${QUEUED_WRITES} writes are waiting already; await some of them first`);
      }
      this.#queue.push({ json, resolve, reject });
      if (!this.#sending) {
        this.#sending = true;
        queueMicrotask(() => this.#drain());
      }
    });
  }

  async #drain() {
    while (this.#queue.length > 0) {
      let count = 0;
      for (let chars = 0; count < Math.min(this.#queue.length, BATCH_LINES) && chars < BATCH_CHARS; count++) {
        chars += this.#queue[count].json.length;
      }
      await this.#send(this.#queue.splice(0, count));
    }
    this.#sending = false;
  }

  /** @param {Line[]} lines */
  async #send(lines) {
    const patience = new Patience(this.#gateways.patienceMs);
    let open = lines;
    try {
      while (open.length > 0) {
        const body = open.map((line) => line.json).join("\n");
        const answers = (await this.#gateways.call("POST", "/v1/batch", body, patience)).trimEnd().split("\n");
        const whole = answers.length === open.length;
        let failure = new NearwatchError(502, "the answer to a batch was incomplete");
        open = open.filter((line, i) => {
          const { id, position, duplicate = false, error } = (whole && jsonOrNothing(answers[i])) || {};
          if (position !== undefined) {
            line.resolve({ id, position, duplicate });
            return false;
          }
          const refused = error ? refusal(error.status, error) : failure;
          if (refused.passing) failure = refused;
          else line.reject(refused);
          return refused.passing;
        });
        if (open.length > 0) await patience.waitOut(failure);
      }
    } catch (failure) {
      for (const line of open) line.reject(failure);
    }
  }
}

/** A stream of results that outlives its connections. */
class ResultStream {
  /** @type {Map<string, readonly Match[]>} */
  #latest = new Map();
  #position = 0;
  #closed = false;
  #connection = new AbortController();
  #patience = new Patience(Infinity);

  /**
   * @param {Gateways} gateways
   * @param {Set<string>} live
   * @param {Listener} listener
   * @param {{progressMs: number, readToken: string | undefined, silenceMs: number}} options
   */
  constructor(gateways, live, listener, options) {
    this.gateways = gateways;
    this.live = live;
    this.listener = listener;
    this.options = options;
  }

  close() {
    this.#closed = true;
    this.#connection.abort();
  }

  async run() {
    while (this.live.size > 0 && !this.#closed) {
      for await (const step of this.#follow()) {
        if (this.#closed) return;
        await step();
      }
    }
  }

  /**
   * One connection, as the steps that it calls for. They run outside the `try`, so that a listener's
   * exception is not taken for a gateway's failure.
   * @returns {AsyncGenerator<() => unknown>}
   */
  async *#follow() {
    const gateway = this.gateways.current;
    const connection = new AbortController();
    this.#connection = connection;
    try {
      for await (const { name, data } of events(() => this.#open(gateway), connection, this.options.silenceMs)) {
        const step = this.#take(name, data);
        if (step) yield () => void step();
        if (this.live.size === 0) return;
      }
    } catch (cause) {
      if (this.#closed) return;
      const failure = this.gateways.blame(gateway, cause);
      if (failure.passing) yield () => void this.listener.onInterruption?.(failure);
      yield () => this.#patience.waitOut(failure);
    } finally {
      connection.abort();
    }
  }

  /** @param {number} gateway */
  #open(gateway) {
    const { signal } = this.#connection;
    const { progressMs, readToken } = this.options;
    const resume = this.#position > 0 ? { min_position: this.#position } : {};
    if (readToken === undefined) {
      const body = JSON.stringify({ subscriptions: [...this.live], delta: true, ...resume });
      return this.gateways.send(gateway, `/v1/watch?progress_ms=${progressMs}`, { method: "POST", body, signal });
    }
    const query = new URLSearchParams({ token: readToken, progress_ms: String(progressMs) });
    if (this.#position > 0) query.set("min_position", String(this.#position));
    const [id] = this.live;
    return this.gateways.send(gateway, `/v1/subscriptions/${encodeURIComponent(id)}/events?${query}`, { signal });
  }

  /**
   * Applies an event, and returns the call to the listener that it is owed, if any.
   * @param {string} name
   * @param {any} event
   * @returns {(() => void) | undefined}
   */
  #take(name, event) {
    if (!["result", "progress", "end"].includes(name)) return undefined;
    const { id, position } = event;
    if (!(position >= this.#position)) {
      throw new NearwatchError(0, `the stream went back from ${this.#position} to ${position}`);
    }
    const before = this.#latest.get(id);
    /** @type {readonly Match[]} */
    const matches = event.order ? applyDelta(before ?? [], event.order, event.added) : event.matches;
    this.#position = position;
    if (name === "progress") {
      this.#patience = new Patience(Infinity);
      return () => this.listener.onProgress?.(position);
    }
    if (name === "end") {
      this.live.delete(id);
      this.#latest.delete(id);
      return () => this.listener.onEnd?.(id, event.reason);
    }
    this.#latest.set(id, Object.freeze(matches));
    const same = before?.length === matches.length && before.every((old, i) => old.position === matches[i].position);
    return same ? undefined : () => this.listener.onResult({ id, position, matches });
  }
}

/**
 * @param {readonly Match[]} before
 * @param {number[]} order
 * @param {Match[]} added
 */
function applyDelta(before, order, added) {
  const known = new Map([...before, ...added].map((match) => [match.position, match]));
  return order.map((position) => {
    const match = known.get(position);
    if (!match) throw new NearwatchError(0, `a delta named the unknown post ${position}`);
    return match;
  });
}

/**
 * The events of one connection, until it throws because that was closed, fell silent or stalled.
 * @param {() => Promise<Response>} open
 * @param {AbortController} connection
 * @param {number} silenceMs
 */
async function* events(open, connection, silenceMs) {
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

/**
 * @param {number} status
 * @param {{detail?: string} | undefined} problem
 */
function refusal(status, problem) {
  return new NearwatchError(status, problem?.detail ?? `HTTP status ${status}`);
}

/**
 * A proxy's error page is not JSON.
 * @param {string} text
 */
function jsonOrNothing(text) {
  try {
    return JSON.parse(text);
  } catch {
    return undefined;
  }
}

/** Not `randomUUID`, which a page served over plain HTTP lacks. */
function randomName() {
  return Array.from(crypto.getRandomValues(new Uint32Array(4)), (n) => n.toString(16).padStart(8, "0")).join("");
}
