// The subscriptions that the browser keeps, each under a key of its own. A tab's copy of the storage can
// be behind the others', so under one key it could remove a new subscription while it means an old one.

import { Stored } from "./stored.js";

/** @import { Subscription } from "./search-form.js" */
/** @typedef {Subscription & {id: string, since?: number, former?: string[], turn?: number}} Search */

export class Searches {
  #prefix;
  /** @type {Map<string, Stored<Search>>} */
  #byKey = new Map();

  /** @param {string} prefix */
  constructor(prefix) {
    this.#prefix = prefix;
  }

  /**
   * A subscription from before an upgrade is under the bare prefix.
   * @param {string | null} key
   */
  isKey(key) {
    return key === this.#prefix || !!key?.startsWith(`${this.#prefix} id `);
  }

  /** The newest is last. There are several only while tabs replace one at the same time. */
  all() {
    const found = this.#entries().flatMap((stored) => stored.get() ?? []);
    return found.sort((a, b) => (a.turn ?? 0) - (b.turn ?? 0) || (a.id < b.id ? -1 : 1));
  }

  /** @param {Search} search */
  add(search) {
    const turn = (this.all().at(-1)?.turn ?? 0) + 1;
    this.#entry(`${this.#prefix} id ${search.id}`).set({ ...search, turn });
  }

  /** @param {string} id */
  remove(id) {
    for (const stored of this.#entries()) if (stored.get()?.id === id) stored.set(undefined);
  }

  #entries() {
    for (const key of Stored.keys()) if (this.isKey(key)) this.#entry(key);
    return [...this.#byKey.values()];
  }

  /** @param {string} key */
  #entry(key) {
    const stored = this.#byKey.get(key) ?? new Stored(key);
    this.#byKey.set(key, stored);
    return stored;
  }
}
