import { writeLine } from "./data-json.js";
import { NearwatchError } from "./error.js";
import { QUEUED_WRITES, WriteQueue } from "./write-queue.js";

/** @import { Gateways } from "./gateways.js" */
/** @import { AsRead, Receipt } from "./nearwatch.js" */

/** Over the 64 KiB that a gateway takes. It only keeps one line from sinking its batch. */
const LINE_CHARS = 66 << 10;

/** Takes a client's writes, and tells their outcomes. */
export class WriteBatcher {
  #ordered;

  /** @param {Gateways} gateways */
  constructor(gateways) {
    // Refused writes have their own queue and choice of gateway, so that their tries hold up no other write.
    this.#ordered = new WriteQueue(gateways, new WriteQueue(gateways.fromNext()));
  }

  /**
   * @param {{op: string, id?: string, key?: string, fence?: string, dataJson?: string, asRead?: AsRead}} write
   * @returns {Promise<Receipt>}
   */
  add(write) {
    return new Promise((resolve, reject) => {
      const json = writeLine(write);
      if (json.length > LINE_CHARS) {
        throw new NearwatchError(
          413,
          `a write is at most 16 KiB, or 64 KiB for a subscription, got ${json.length} characters`,
        );
      }
      const line = {
        json,
        target: write.op === "subscribe" || write.op === "unsubscribe" ? undefined : String(write.id),
        freesRoom: write.op === "unsubscribe" || write.op === "withdraw",
        fence: write.fence ?? undefined,
        since: performance.now(),
        inDoubt: false,
        latestDate: Infinity,
        resolve,
        reject,
      };
      if (!this.#ordered.offer(line)) {
        throw new NearwatchError(429, `${QUEUED_WRITES} writes are waiting already; await some of them first`);
      }
    });
  }
}
