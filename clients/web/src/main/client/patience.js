/** @import { NearwatchError } from "./error.js" */

/** Short, since the next gateway usually answers at once. */
const FIRST_WAIT_MS = 100;

/** It bounds how long a client stays away from a cluster that has recovered. */
const LONGEST_WAIT_MS = 2000;

/** The waits between the tries of one call: growing, jittered, and limited in all. */
export class Patience {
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
    await this.pause();
  }

  async pause() {
    await new Promise((resolve) => setTimeout(resolve, this.#waitMs * (0.5 + Math.random())));
    this.#waitMs = Math.min(2 * this.#waitMs, LONGEST_WAIT_MS);
  }
}
