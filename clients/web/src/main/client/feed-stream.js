import { BEGUN, events, HELD_UP } from "./events.js";
import { lastingStream } from "./lasting-stream.js";
import { Patience } from "./patience.js";
import { Pulse } from "./pulse.js";

/** @import { Gateways } from "./gateways.js" */
/** @import { Step } from "./lasting-stream.js" */
/** @import { ResumeListener } from "./nearwatch.js" */

/**
 * @typedef {(event: {name: string, data: string, id?: string}) => {tell: Step, after?: string, run?: string} | void}
 *   OwnEvents Reads an event other than a progress: what to tell the listener, and any place to resume from then.
 */

/** A stream of all changes or all alerts that outlives its connections. It keeps nothing but the place to resume from. */
export class FeedStream {
  #gateways;
  #path;
  #ownEvents;
  #listener;
  #query;
  #silenceMs;
  #pulse;
  #patience = new Patience(Infinity);
  #onPlaced = () => {};

  /**
   * @param {Gateways} gateways
   * @param {string} path
   * @param {URLSearchParams} query Its `after` and `run` move on with the stream.
   * @param {OwnEvents} ownEvents
   * @param {ResumeListener} listener
   * @param {number} silenceMs
   */
  constructor(gateways, path, query, ownEvents, listener, silenceMs) {
    this.#gateways = gateways;
    this.#path = path;
    this.#ownEvents = ownEvents;
    this.#listener = listener;
    this.#query = query;
    this.#silenceMs = silenceMs;
    this.#pulse = new Pulse(silenceMs + Number(query.get("every_ms")));
  }

  start() {
    /** @type {Promise<void>} */
    const placed = new Promise((resolve) => {
      this.#onPlaced = resolve;
    });
    if (this.#query.has("after")) this.#onPlaced();
    const stream = lastingStream((connection, closed) => this.#follow(connection, closed));
    return {
      ...stream,
      // Made only on request, since it would hide a failure of `done` that nobody handles.
      get started() {
        return Promise.race([placed, stream.done]);
      },
    };
  }

  /**
   * @param {AbortController} connection
   * @param {AbortSignal} closed
   * @returns {AsyncGenerator<Step>}
   */
  async *#follow(connection, closed) {
    const gateway = this.#gateways.current;
    const open = () => this.#gateways.send(gateway, `${this.#path}?${this.#query}`, { signal: connection.signal });
    try {
      const stream = events((inTime) => inTime(open()), connection, this.#pulse, this.#silenceMs, this.#silenceMs);
      for await (const event of stream) yield* this.#take(event);
    } catch (cause) {
      if (closed.aborted) return;
      const failure = this.#gateways.blame(gateway, cause);
      if (failure.passing) yield () => this.#listener.onInterruption?.(failure);
      yield () => this.#patience.waitOut(failure);
    } finally {
      connection.abort();
    }
  }

  /**
   * @param {{name: string, data: string, id?: string}} event
   * @returns {Generator<Step>}
   */
  *#take({ name, data, id }) {
    if (name === HELD_UP) {
      yield () => this.#listener.onHeldUp?.(Number(this.#query.get("after")));
    } else if (name === BEGUN) {
      if (id && !this.#query.has("after")) yield* this.#resumeFrom(id, data || undefined);
    } else if (name === "progress") {
      const { position, run } = JSON.parse(data);
      this.#patience = new Patience(Infinity);
      yield* this.#resumeFrom(String(position), run);
      if (this.#pulse.progressed(position)) yield () => this.#listener.onProgress?.(position);
    } else {
      const own = this.#ownEvents({ name, data, id });
      if (own) yield own.tell;
      if (own?.after) yield* this.#resumeFrom(own.after, own.run);
    }
  }

  /**
   * @param {string} after
   * @param {string | undefined} run The last one holds until another comes.
   * @returns {Generator<Step>}
   */
  *#resumeFrom(after, run = this.#query.get("run") ?? undefined) {
    const before = String(this.#query);
    this.#query.set("after", after);
    if (run) this.#query.set("run", run);
    this.#onPlaced();
    if (String(this.#query) === before) return;
    this.#pulse.madeHeadway();
    yield () => this.#listener.onResumable?.({ after: Number(after), run });
  }
}
