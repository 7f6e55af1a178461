// What the browser keeps between visits. If it forbids storage, things are kept for this visit alone.

/** @template T */
export class Stored {
  /** @type {T | undefined} */
  #forThisVisit;
  #forbidden = false;

  /** @param {string} key */
  constructor(key) {
    this.key = key;
  }

  static keys() {
    try {
      return Object.keys(localStorage);
    } catch {
      return [];
    }
  }

  /** @returns {T | undefined} */
  get() {
    try {
      return this.#forbidden ? this.#forThisVisit : (JSON.parse(localStorage.getItem(this.key) ?? "null") ?? undefined);
    } catch {
      return undefined;
    }
  }

  /** @param {T | undefined} value */
  set(value) {
    this.#forThisVisit = value;
    try {
      if (value === undefined) localStorage.removeItem(this.key);
      else localStorage.setItem(this.key, JSON.stringify(value));
    } catch {
      this.#forbidden = true;
    }
  }
}
