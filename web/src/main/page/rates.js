// Turns the running totals in /v1/cluster into the figures of the last few seconds.

/** @typedef {{name: string, role: string, up: boolean, ready: boolean} & Record<string, any>} NodeFigures */

const WINDOW_MS = 5000;

export class Rates {
  /** @type {{atMs: number, nodes: Map<string, NodeFigures>}[]} */
  #samples = [];

  /**
   * @param {NodeFigures[]} nodes
   * @param {number} atMs
   */
  add(nodes, atMs) {
    this.#samples.push({ atMs, nodes: new Map(nodes.map((node) => [node.name, node])) });
    while (this.#samples.length > 2 && atMs - this.#samples[0].atMs > WINDOW_MS) this.#samples.shift();
  }

  /**
   * How fast a node's total grows, or NaN until there are two samples. A restart, which sets the
   * total back, counts as no growth.
   * @param {string} name
   * @param {string} total
   */
  of(name, total) {
    const values = this.#samples.map(({ nodes }) => nodes.get(name)?.[total]);
    const growth = values.slice(1).reduce((sum, value, i) => sum + Math.max(0, value - values[i] || 0), 0);
    return (1000 * growth) / (this.#samples[this.#samples.length - 1].atMs - this.#samples[0].atMs);
  }
}
