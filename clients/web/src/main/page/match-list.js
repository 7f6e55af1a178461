// A result as rows, which show what has just come, changed or gone.

import { byId, distance, element } from "./dom.js";

/** @import { Match } from "./nearwatch.js" */
/** @typedef {{match: Match, row: HTMLElement}} Shown */

/** How long a post that has left stays, struck out. */
const GONE_MS = 2000;

/** How far the gateway's time is unknown. */
const CLOCK_ERROR_SECONDS = 1;

/** @type {[unit: string, seconds: number][]} */
const UNITS = [
  ["days", 86_400],
  ["h", 3600],
  ["min", 60],
];

export class MatchList {
  /** @type {Map<string, Shown>} */
  #shown = new Map();
  /** @type {Set<Shown>} */
  #gone = new Set();

  #clock;

  /** @param {{now(): number}} clock */
  constructor(clock) {
    this.#clock = clock;
    setInterval(() => this.#countDown(), 1000);
  }

  clear() {
    this.#shown.clear();
    this.#gone.clear();
    byId("matches").replaceChildren();
  }

  /**
   * Rows that stay are left in place, so that only a new one flashes.
   * @param {readonly Match[]} matches
   * @param {number} radius How far a full list reaches. A post that is missing from within it has left, while one
   *   beyond it may only have been pushed out.
   */
  show(matches, radius = Infinity) {
    const keys = new Set(matches.map(keyOf));
    const missing = [...this.#shown].filter(([key]) => !keys.has(key)).map(([, shown]) => shown);
    for (const old of missing) {
      const isEdited = matches.some(({ id }) => id === old.match.id);
      if (!isEdited && old.match.distance_m < radius) this.#strikeOut(old);
      else old.row.remove();
    }
    const enter = (/** @type {Match} */ match) => {
      const before = missing.find((old) => old.match.id === match.id)?.match;
      return { match, row: rowOf(match, before) };
    };
    this.#shown = new Map(matches.map((match) => [keyOf(match), this.#shown.get(keyOf(match)) ?? enter(match)]));
    this.#arrange();
    this.#countDown();
  }

  /** @param {Shown} old */
  #strikeOut(old) {
    this.#gone.add(old);
    old.row.className = "gone";
    old.row.children[0].textContent = "×";
    old.row.children[2].textContent = this.#secondsLeft(old.match) <= CLOCK_ERROR_SECONDS ? "expired" : "gone";
    setTimeout(() => this.#gone.delete(old) && old.row.remove(), GONE_MS);
  }

  #arrange() {
    const live = [...this.#shown.values()];
    for (const [i, { row }] of live.entries()) row.children[0].textContent = String(i + 1);
    const all = [...this.#gone, ...live].sort((a, b) => a.match.distance_m - b.match.distance_m);
    const list = byId("matches");
    for (const [i, { row }] of all.entries()) {
      if (list.children[i] !== row) list.insertBefore(row, list.children[i] ?? null);
    }
  }

  /**
   * NaN for a post with no expiry.
   * @param {Match} match
   */
  #secondsLeft({ expires_at = "" }) {
    return (Date.parse(expires_at) - this.#clock.now()) / 1000;
  }

  #countDown() {
    for (const { match, row } of this.#shown.values()) {
      const left = Math.max(0, this.#secondsLeft(match));
      if (Number.isNaN(left)) continue;
      const [unit, seconds] = UNITS.find(([, seconds]) => left >= 2 * seconds) ?? ["s", 1];
      row.querySelector("time")?.replaceChildren(`${Math.round(left / seconds)} ${unit} left`);
    }
  }
}

/**
 * A lost history may have had another post at the same position.
 * @param {Match} match
 */
function keyOf({ position, id, text, attributes, distance_m }) {
  return JSON.stringify([position, id, text, attributes, distance_m]);
}

/**
 * A post's attributes, each beside any other value that it had.
 * @param {Pick<Match, "attributes">} post
 * @param {Pick<Match, "attributes"> | undefined} before The version that it has replaced.
 */
export function factsOf(post, before) {
  const earlier = new Map(Object.entries(before?.attributes ?? {}));
  return Object.entries(post.attributes ?? {}).map(([name, value]) => {
    const [was, now] = [earlier.get(name) ?? value, value].map((each) => [each].flat().join(", "));
    const struck = was === now ? [] : [element("del", "", was), " "];
    return element("bdi", "attribute", `${name} `, ...struck, element("span", "value", now));
  });
}

/**
 * @param {Match} match
 * @param {Match | undefined} before
 */
function rowOf(match, before) {
  const facts = factsOf(match, before);
  if (match.expires_at) facts.push(Object.assign(element("time", ""), { title: match.expires_at }));
  return element(
    "li",
    "",
    element("span", "rank"),
    element("span", "text", match.text || match.keywords.join(", ")),
    element("span", "distance", distance(match.distance_m)),
    element("span", "facts", ...facts),
  );
}
