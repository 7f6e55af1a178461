// The matchers' loads: a row for each of a few, or for many a cell for each and rows for the extremes.

import { byId, element, figure, say } from "./dom.js";
import { loadColor } from "./partition.js";

/** @typedef {{name: string, up: boolean, copies: number, cores: number}} Matcher */

/** As many as fit beside the map without scrolling. */
const MOST_ROWS = 8;

const BY_NAME = new Intl.Collator("en", { numeric: true });

/**
 * @param {Matcher[]} matchers
 * @param {number} mean their mean load, in cores
 */
export function showMatchers(matchers, mean) {
  const all = matchers.toSorted((a, b) => BY_NAME.compare(a.name, b.name));
  const down = all.filter(({ up }) => !up);
  const busiest = all.filter(({ up }) => up).sort((a, b) => (b.cores || 0) - (a.cores || 0));
  const most = Math.max(busiest[0]?.cores || 0, 1.5 * mean);
  const isMany = all.length > MOST_ROWS;
  const shown = isMany ? [...down.slice(0, MOST_ROWS / 2), ...busiest].slice(0, MOST_ROWS) : all;
  byId("matchers").replaceChildren(...shown.map((matcher) => row(matcher, mean, most)));
  byId("matcher-cells").replaceChildren(...(isMany ? all : []).map((matcher) => cell(matcher, mean)));
  const counts = `${figure(busiest.length)} up${down.length > 0 ? `, ${figure(down.length)} down` : ""}`;
  const balance = figure(busiest[0]?.cores / mean, 2);
  say("matcher-summary", balance === "–" ? counts : `${counts}; busiest ${balance} × the mean`);
}

/**
 * @param {Matcher} matcher
 * @param {number} mean
 * @param {number} most
 */
function row({ name, up, copies, cores }, mean, most) {
  const label = element("span", "name", name);
  label.title = name;
  if (!up) return element("li", "", label, element("span", "down", "down"));
  const bar = element("span", "bar");
  bar.style.width = `${(100 * cores) / most || 0}%`;
  bar.style.background = loadColor(cores / mean);
  const numbers = [figure(1000 * cores, cores < 0.1 ? 1 : 0), figure(copies)];
  return element("li", "", label, bar, ...numbers.map((text) => element("span", "number", text)));
}

/**
 * @param {Matcher} matcher
 * @param {number} mean
 */
function cell({ name, up, cores }, mean) {
  const made = element("i", up ? "" : "down");
  made.title = `${name}: ${up ? figure(1000 * cores, 1, " millicores") : "down"}`;
  if (up) made.style.background = loadColor(cores / mean);
  return made;
}
