import { parseResult } from "./data-json.js";
import { BEGUN, events, HELD_UP } from "./events.js";
import { lastingStream } from "./lasting-stream.js";
import { Patience } from "./patience.js";
import { Pulse } from "./pulse.js";

/** @import { Gateways } from "./gateways.js" */
/** @import { Step } from "./lasting-stream.js" */
/** @import { ChangeListener } from "./nearwatch.js" */

/** A stream of all changes that outlives its connections. It keeps nothing but the place to resume from. */
export class ChangeStream {
  #gateways;
  #listener;
  #query;
  #silenceMs;
  #pulse;
  #patience = new Patience(Infinity);
  #onPlaced = () => {};

  /**
   * @param {Gateways} gateways
   * @param {ChangeListener} listener
   * @param {URLSearchParams} query Its `after` and `run` move on with the stream.
   * @param {number} silenceMs
   */
  constructor(gateways, listener, query, silenceMs) {
    this.#gateways = gateways;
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
    const open = () => this.#gateways.send(gateway, `/v1/changes?${this.#query}`, { signal: connection.signal });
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
    } else if (name === "change") {
      const { run, ...change } = parseResult(data);
      yield () => this.#listener.onChange(change);
      // Never from the change's own position, which other changes may share.
      if (id) yield* this.#resumeFrom(id, run);
    } else if (name === "progress") {
      const { position, run } = JSON.parse(data);
      this.#patience = new Patience(Infinity);
      yield* this.#resumeFrom(String(position), run);
      if (this.#pulse.progressed(position)) yield () => this.#listener.onProgress?.(position);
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
