// Turns the running totals in /v1/cluster into the figures of the last few seconds.

/** @typedef {{name: string, role: string, up: boolean, ready: boolean} & Record<string, any>} NodeFigures */

/** Long enough that one checkpoint or pause makes no figure jump, and short enough to show a surge. */
const WINDOW_SECONDS = 10;

/** Over less, one tick more or fewer would show. */
const LEAST_SECONDS = 2;

/**
 * A node's report is up to a second old when the page gets it, so each is timed by the uptime that
 * the node wrote beside its totals, and not by the page's clock.
 */
export class Rates {
  /** @type {Map<string, NodeFigures[]>} */
  #reports = new Map();

  /** @param {NodeFigures[]} nodes */
  add(nodes) {
    const before = this.#reports;
    this.#reports = new Map();
    for (const node of nodes.filter(({ up }) => up)) {
      // Reports from before a restart have a later uptime.
      const earlier = (before.get(node.name) ?? []).filter((each) => each.uptime_seconds < node.uptime_seconds);
      while (earlier.length > 1 && node.uptime_seconds - earlier[1].uptime_seconds >= WINDOW_SECONDS) earlier.shift();
      this.#reports.set(node.name, [...earlier, node]);
    }
  }

  /**
   * How fast a node's total grows, or NaN if it is down or has only just been seen.
   * @param {string} name
   * @param {string} total
   */
  of(name, total) {
    const reports = this.#reports.get(name) ?? [];
    const [first, last] = [reports[0], reports[reports.length - 1]];
    const seconds = last?.uptime_seconds - first?.uptime_seconds;
    return seconds >= LEAST_SECONDS ? Math.max(0, last[total] - first[total]) / seconds : Number.NaN;
  }
}
