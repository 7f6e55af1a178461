import { isWhole, matchOf, parseResult, restored } from "./data-json.js";
import { NearwatchError } from "./error.js";
import { AFRESH, BEGUN, events, HELD_UP } from "./events.js";
import { lastingStream } from "./lasting-stream.js";
import { Patience } from "./patience.js";
import { Pulse } from "./pulse.js";
import { takeSlot, takeTurn } from "./stream-slots.js";
import { Upload } from "./upload.js";

/** @import { InTime } from "./events.js" */
/** @import { Gateways } from "./gateways.js" */
/** @import { Step } from "./lasting-stream.js" */
/** @import { Known, Listener, Match, ReadToken } from "./nearwatch.js" */

/** Between the turns of a watch that has no stream of its own. Its results are then still within 2 s. */
const TURN_PAUSE_MS = 500;

/** A turn that is held up makes way for the others. */
const TURN_MS = 2000;

/** The refusal of a new token is final, unless it has waited so long for its turn that it may have expired. */
const NEW_TOKEN_MS = 1000;

/** A stream of results that outlives its connections. */
export class ResultStream {
  /** @type {Map<string, readonly Match[]>} */
  #latest = new Map();
  #position = 0;
  /** As of here the listener has every result; 0 before the first progress. */
  #knownAt;
  /** Says which history the two positions are of. */
  #run;
  /**
   * The ids of the present connection, which its events name by their index.
   * @type {string[]}
   */
  #asked = [];
  #connection = new AbortController();
  #patience = new Patience(Infinity);
  #pulse;
  /** @type {string | undefined} */
  #token;
  /** A read token must then be one for several. */
  #isShared;
  /** The last connection was refused for its token. */
  #hasExpired = false;
  #upload = new Upload();
  /** The present connection has no slot, so it ends at its first progress. */
  #isTurn = false;
  /** The last turn failed or was long. */
  #mayBeSlow = false;
  /** How long a turn may bring events but no progress. It grows, since a wide watch may need that to catch up. */
  #turnMs = TURN_MS;

  /**
   * @param {Gateways} gateways
   * @param {Set<string>} live
   * @param {Listener} listener
   * @param {{progressMs: number, readToken: ReadToken | undefined, known: Known, silenceMs: number,
   *   streams: number}} options
   */
  constructor(gateways, live, listener, options) {
    this.gateways = gateways;
    this.live = live;
    this.#isShared = live.size > 1;
    this.listener = listener;
    this.options = options;
    this.#pulse = new Pulse(options.silenceMs + Math.max(0, options.progressMs - 1000));
    this.#knownAt = options.known.position;
    // The stream of a read token always begins with its result.
    const kept = options.readToken === undefined ? options.known.results : [];
    let last = this.#knownAt;
    for (const { id, position, matches } of kept ?? []) {
      if (live.has(id)) this.#latest.set(id, Array.from(matches, restored));
      last = Math.max(last, position);
    }
    this.#run = options.known.run;
    // With it, the gateway can tell that the results are sound though the log has a new leader.
    if (this.#run && this.#latest.size === live.size) this.#position = last || 0;
    if (typeof options.readToken === "string") this.#token = options.readToken;
  }

  start() {
    return lastingStream(
      (connection, closed) => this.#follow(connection, closed),
      () => this.live.size > 0,
    );
  }

  /**
   * @param {AbortController} connection
   * @param {AbortSignal} closed
   * @returns {AsyncGenerator<Step>}
   */
  async *#follow(connection, closed) {
    const gateway = this.gateways.current;
    this.#connection = connection;
    const { readToken, silenceMs, streams } = this.options;
    const renews = typeof readToken === "function";
    const fetches = renews && (this.#token === undefined || this.#hasExpired);
    this.#hasExpired = false;
    let fetchedAt = Infinity;
    const slot = await takeSlot(this.gateways.urls[gateway], streams);
    this.#isTurn = !slot;
    try {
      if (closed.aborted) return;
      // Before the turn, so that a slow token server keeps no other watch waiting.
      if (fetches) {
        this.#token = await fetchToken(readToken, connection, silenceMs);
        fetchedAt = performance.now();
      }
      if (!slot) return yield* this.#turn(gateway);
      const stream = events((inTime) => this.#open(gateway, inTime), connection, this.#pulse, silenceMs, silenceMs);
      for await (const { name, data } of stream) {
        if (!this.#begins(name, data)) yield* this.#take(name, data);
        if (this.live.size === 0) return;
      }
    } catch (cause) {
      if (closed.aborted) return;
      const isNew = fetches && (slot || performance.now() - fetchedAt < NEW_TOKEN_MS);
      if (renews && !isNew && cause instanceof NearwatchError && cause.status === 401) {
        this.#hasExpired = true;
        return;
      }
      // A token that could not be had is no fault of the gateway, which the client's other calls are using.
      const lacksToken = fetches && fetchedAt === Infinity && cause instanceof NearwatchError;
      const failure = lacksToken ? cause : this.gateways.blame(gateway, cause);
      if (failure.passing) yield () => this.listener.onInterruption?.(failure);
      yield () => this.#patience.waitOut(failure);
    } finally {
      connection.abort();
      slot?.();
    }
  }

  /**
   * The listener hears of a turn only once that is over, so that a slow one keeps no other watch waiting.
   * @param {number} gateway
   * @returns {AsyncGenerator<Step>}
   */
  async *#turn(gateway) {
    /** @type {Step[]} */
    const steps = [];
    try {
      await this.#readTurn(gateway, steps);
    } finally {
      yield* steps;
    }
  }

  /**
   * Reads up to the first progress.
   * @param {number} gateway
   * @param {Step[]} steps Gains what the listener is owed, even if the turn fails.
   */
  async #readTurn(gateway, steps) {
    const connection = this.#connection;
    const { silenceMs } = this.options;
    connection.signal.throwIfAborted();
    const waitedOut = () => connection.abort(new NearwatchError(0, `the watch had no turn for ${silenceMs} ms`));
    const timer = setTimeout(waitedOut, silenceMs);
    let free;
    try {
      free = await takeTurn(this.gateways.urls[gateway], this.#mayBeSlow, connection.signal);
      clearTimeout(timer);
      // Another watch has found this gateway unwell meanwhile.
      if (this.gateways.current !== gateway) return;
      this.#mayBeSlow = true;
      const turnSilenceMs = Math.min(silenceMs, TURN_MS);
      /** @type {number | undefined} */
      let headwayAt;
      const beganAt = performance.now();
      const stream = events((inTime) => this.#open(gateway, inTime), connection, this.#pulse, silenceMs, turnSilenceMs);
      for await (const { name, data } of stream) {
        if (this.#begins(name, data)) continue;
        const held = this.#latest.size;
        for (const step of this.#take(name, data)) steps.push(step);
        if (headwayAt === undefined || this.#latest.size > held) headwayAt = performance.now();
        if (this.live.size === 0) return;
        const ms = performance.now() - headwayAt;
        if (name === "progress") {
          this.#mayBeSlow = performance.now() - beganAt > TURN_MS;
          this.#turnMs = Math.max(TURN_MS, 2 * ms);
          steps.push(() => new Promise((resolve) => setTimeout(resolve, TURN_PAUSE_MS)));
          return;
        }
        if (ms > this.#turnMs) {
          this.#turnMs *= 2;
          throw new NearwatchError(0, "the turn made no progress");
        }
      }
    } finally {
      clearTimeout(timer);
      connection.abort();
      free?.();
    }
  }

  /** A turn asks for the present, since a gateway that is cut off would answer each with the same old position. */
  get #start() {
    if (this.#isTurn) return { progressMs: 0, minPosition: undefined };
    return { progressMs: this.options.progressMs, minPosition: this.#position || undefined };
  }

  /**
   * @param {number} gateway
   * @param {InTime} inTime
   */
  #open(gateway, inTime) {
    const { signal } = this.#connection;
    if (this.#token !== undefined) return inTime(this.#openWith(this.#token, gateway));
    const { progressMs, minPosition } = this.#start;
    this.#asked = [...this.live];
    const whole = JSON.stringify({
      subscriptions: this.#asked,
      // Changes can be asked for only if this holds the matches that the gateway will leave out.
      compact: this.#knownAt === 0 || this.#asked.every((id) => this.#latest.get(id)?.every(isWhole)),
      min_position: minPosition,
      known_at: this.#knownAt || undefined,
      run: this.#run,
    });
    const path = `/v1/watch?progress_ms=${progressMs}`;
    return this.#upload.send(whole, this.options.silenceMs, async (query, body, waitMs) => {
      const answer = await inTime(this.gateways.send(gateway, path + query, { method: "POST", body, signal }), waitMs);
      return answer.status === 202 ? new Response(await inTime(answer.text()), { status: 202 }) : answer;
    });
  }

  /**
   * @param {string} token
   * @param {number} gateway
   */
  #openWith(token, gateway) {
    const { signal } = this.#connection;
    const { progressMs, minPosition } = this.#start;
    const query = new URLSearchParams({ token, progress_ms: String(progressMs) });
    if (minPosition) query.set("min_position", String(minPosition));
    if (this.#run) query.set("run", this.#run);
    if (this.#isShared) {
      const lacking = [...this.live].find((id) => !token.includes(id));
      if (lacking !== undefined) throw new NearwatchError(403, `the read token is not for ${lacking}`);
      return this.gateways.send(gateway, `/v1/events?${query}`, { signal });
    }
    const [id] = this.live;
    return this.gateways.send(gateway, `/v1/subscriptions/${encodeURIComponent(id)}/events?${query}`, { signal });
  }

  /**
   * Takes in the beginning of a connection, and says whether this was that.
   * @param {string} name
   * @param {string} run
   */
  #begins(name, run) {
    if (name === AFRESH) {
      this.#position = 0;
      this.#knownAt = 0;
      this.#run = undefined;
    }
    const begins = name === AFRESH || name === BEGUN;
    if (begins) this.#run ??= run || undefined;
    return begins;
  }

  /**
   * Applies an event, and yields the calls to the listener that it is owed.
   * @param {string} name
   * @param {string} json
   * @returns {Generator<Step>}
   */
  *#take(name, json) {
    if (name === HELD_UP) yield () => this.listener.onHeldUp?.(this.#pulse.progress);
    if (!["result", "results", "progress", "end"].includes(name)) return;
    const event = parseResult(json);
    const { id, position } = event;
    if (!(position >= this.#position)) {
      throw new NearwatchError(0, `the stream went back from ${this.#position} to ${position}`);
    }
    this.#position = position;
    if (name === "progress") {
      this.#knownAt = position;
      this.#run = event.run;
      this.#patience = new Patience(Infinity);
      if (this.#pulse.progressed(position)) yield () => this.listener.onProgress?.(position, event.run);
    } else if (name !== "results" && this.#isShared && this.#token !== undefined && !this.live.has(id)) {
      // A token's stream has all of its ids, even those that have ended or were not asked for.
    } else if (name === "end") {
      this.live.delete(id);
      this.#latest.delete(id);
      yield () => this.listener.onEnd?.(id, event.reason);
    } else if (name === "result") {
      yield* this.#show(id, event.matches);
    } else {
      for (const [index, size, ...insertions] of event.changes) {
        const changed = this.#asked[index];
        const matches = insert(this.#latest.get(changed) ?? [], insertions, event.posts);
        if (matches.length < size) {
          this.#knownAt = 0;
          throw new NearwatchError(0, "a change did not fit the result that is held");
        }
        yield* this.#show(changed, matches.slice(0, size));
      }
    }
  }

  /**
   * @param {string} id
   * @param {readonly Match[]} matches
   */
  *#show(id, matches) {
    const position = this.#position;
    const before = this.#latest.get(id);
    if (this.#knownAt === 0 && !before) this.#pulse.madeHeadway();
    this.#latest.set(id, Object.freeze(matches));
    const same = before?.length === matches.length && before.every((old, i) => isSameMatch(old, matches[i]));
    if (!same) yield () => this.listener.onResult({ id, position, matches });
  }
}

/**
 * A lost history may have had another post at the same position, and a search may have moved.
 * @param {Match} old
 * @param {Match} match
 */
function isSameMatch(old, match) {
  const fields = (/** @type {Match} */ each) =>
    JSON.stringify([
      each.id,
      each.lat,
      each.lon,
      each.text,
      each.keywords,
      each.data,
      each.attributes,
      each.expires_at,
      each.distance_m,
    ]);
  return old === match || (old.position === match.position && fields(old) === fields(match));
}

/**
 * The user's server may be down for a while, like a gateway. Only a `NearwatchError` can be final.
 * @param {Exclude<ReadToken, string>} source
 * @param {AbortController} connection
 * @param {number} limitMs
 * @returns {Promise<string>}
 */
async function fetchToken(source, connection, limitMs) {
  const { signal } = connection;
  const late = () => connection.abort(new NearwatchError(0, `no read token could be had in ${limitMs} ms`));
  const timer = setTimeout(late, limitMs);
  const aborted = new Promise((_, reject) => signal.addEventListener("abort", () => reject(signal.reason)));
  try {
    const token = await Promise.race([aborted, Promise.resolve().then(source)]);
    if (typeof token !== "string" || !/^\s*[!-~]+\s*$/.test(token)) {
      throw new TypeError("a token is one word of printable ASCII");
    }
    return token.trim();
  } catch (cause) {
    throw cause instanceof NearwatchError ? cause : new NearwatchError(0, `no read token could be had: ${cause}`);
  } finally {
    clearTimeout(timer);
  }
}

/**
 * A change only inserts and truncates, so the old matches fill the ranks between the new ones, in
 * their order. After a resume or a removal, a post that is held may come again.
 * @param {readonly Match[]} before
 * @param {number[]} insertions A rank, an index into `posts` and a distance, for each.
 * @param {Match[]} posts
 */
function insert(before, insertions, posts) {
  const added = new Set(insertions.filter((_, at) => at % 3 === 1).map((post) => posts[post].position));
  const matches = before.filter(({ position }) => !added.has(position));
  for (let at = 0; at < insertions.length; at += 3) {
    matches.splice(insertions[at], 0, matchOf(posts[insertions[at + 1]], insertions[at + 2]));
  }
  return matches;
}
