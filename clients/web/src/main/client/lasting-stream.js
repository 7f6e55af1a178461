/** @import { Watch } from "./nearwatch.js" */

/**
 * @typedef {() => unknown} Step A call to the listener, or a pause. Steps run outside the connection that
 *   yields them, so that a listener's exception is not taken for a gateway's failure.
 */

/**
 * Follows one connection after another, a step at a time, until it is closed.
 * @param {(connection: AbortController, closed: AbortSignal) => AsyncGenerator<Step>} follow One connection.
 * @param {() => boolean} [isWanted] Whether to make another.
 * @returns {Watch}
 */
export function lastingStream(follow, isWanted = () => true) {
  const closing = new AbortController();
  const closed = closing.signal;
  let connection = new AbortController();
  let wake = () => {};

  /**
   * Waits for what a step has returned, but not beyond a close: a listener may be waiting for `done`.
   * @param {unknown} returned
   */
  const finish = (returned) =>
    new Promise((resolve, reject) => {
      wake = () => resolve(undefined);
      Promise.resolve(returned).then(resolve, reject);
      if (closed.aborted) wake();
    });

  async function run() {
    while (isWanted() && !closed.aborted) {
      connection = new AbortController();
      for await (const step of follow(connection, closed)) {
        if (closed.aborted) return;
        await finish(step());
      }
    }
  }

  function close() {
    closing.abort();
    connection.abort();
    wake();
  }

  return { done: run(), close };
}
