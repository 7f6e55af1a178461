import { writeLine } from "./data-json.js";
import { jsonOrNothing, NearwatchError, refusal } from "./error.js";
import { Patience } from "./patience.js";

/** @import { Gateways } from "./gateways.js" */
/** @import { Receipt } from "./nearwatch.js" */

/** A caller cannot be blocked, only refused, so there is room for a long loop that awaits nothing. */
const QUEUED_WRITES = 100_000;

/** Half of what a gateway takes in one batch. Long lines reach `BATCH_BYTES` first. */
const BATCH_LINES = 5000;

/** Far over the 16 KiB that a gateway takes. It only keeps one line from sinking its batch. */
const LINE_CHARS = 64 << 10;

/** With one more line of the greatest length, a batch is still under the 1 MiB that nginx lets through. */
const BATCH_BYTES = 768 << 10;

const NOT_ASCII = /[^ -~]/g;

/** Sends whatever has gathered as one batch, one batch at a time, so that writes keep their order. */
export class WriteBatcher {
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
      const json = writeLine(write);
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
      for (let bytes = 0; count < Math.min(this.#queue.length, BATCH_LINES) && bytes < BATCH_BYTES; count++) {
        bytes += mostBytes(this.#queue[count].json);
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

/**
 * No less than the size in UTF-8 with a line break, since a character is at most three bytes.
 * @param {string} line
 */
function mostBytes(line) {
  return line.length + 1 + 2 * (line.match(NOT_ASCII)?.length ?? 0);
}
