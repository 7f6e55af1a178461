// Writes a value that was parsed, and perhaps edited, with the digits that its numbers had.

import { NearwatchError } from "./error.js";
import { randomName } from "./random-name.js";

/** A whole string, a number, a bracket, a comma or a colon. */
const TOKENS = /"[^"\\]*(?:\\.[^"\\]*)*"|-?\d[\d.eE+-]*|[[\]{},:]/g;

/** A double holds any number with fewer digits, unless its exponent is long too. */
const MAY_BE_ROUNDED = /\d{16}|[\d.]{17}|[eE][-+]?\d{3}/;

/**
 * Whether {@link respelled} needs this text, to give it again.
 * @param {string} text
 */
export function needsSpelling(text) {
  const value = JSON.parse(text);
  return JSON.stringify(value) !== text || numbersIn(text).some((number) => isPastExact(Number(number)));
}

/**
 * What is unchanged keeps its text. Elsewhere a number is looked up by its value, and refused if its digits are lost.
 * @param {string} field
 * @param {unknown} value
 * @param {string | undefined} text What it was parsed from.
 * @param {(this: any, name: string, value: unknown) => unknown} replacer For all that does not come from the text.
 * @returns {string | undefined}
 */
export function respelled(field, value, text, replacer) {
  const rounded = numbersIn(text).filter((number) => MAY_BE_ROUNDED.test(number));
  const mark = randomName();
  /** @type {string[]} */
  const kept = [];
  const whole = { [field]: value };
  /** @type {Map<unknown, (name: string) => string | undefined>} For an object, what stood in each member's place. */
  const places = new Map([[whole, () => text]]);

  const json = JSON.stringify(whole, function (name, each) {
    if (each === whole) return each;
    const was = places.get(this)?.(name);
    let spelling;
    if (was !== undefined && isSame(each, JSON.parse(was))) spelling = was;
    else if (typeof each === "number") spelling = digitsOf(field, each, numbersIn(was), rounded);
    if (spelling !== undefined) return mark + (kept.push(spelling) - 1);
    const members = was?.startsWith("{") && !Array.isArray(each) ? membersOf(was) : undefined;
    places.set(each, (member) => (members ? members.get(member) : was));
    return replacer.call(this, name, each);
  });
  if (json === "{}") return undefined;
  return json.slice(`{"${field}":`.length, -1).replace(new RegExp(`"${mark}(\\d+)"`, "g"), (_, index) => kept[index]);
}

/**
 * @param {string} field
 * @param {number} number
 * @param {string[]} near The numbers that stood in its place.
 * @param {string[]} rounded Those from anywhere that parsing may have changed.
 */
function digitsOf(field, number, near, rounded) {
  const [here, anywhere] = [near, rounded].map((all) => all.filter((each) => Number(each) === number));
  const found = [...new Set(here.length > 0 ? here : anywhere)];
  const isAmbiguous = found.length > 1 && found.some((each) => rounded.includes(each));
  if (isAmbiguous || (found.length === 0 && isPastExact(number))) {
    const doubt = isAmbiguous ? `may be ${found.join(" or ")}` : "may have been rounded";
    const cure = field === "data" ? "give dataJson" : "give the text of where as asRead.where";
    throw new NearwatchError(400, `${number} in ${field} ${doubt}; keep the asRead of the search, or ${cure}`);
  }
  return found[0];
}

/** @param {number} number */
function isPastExact(number) {
  return Number.isInteger(number) && !Number.isSafeInteger(number);
}

/** @param {string} [text] */
function numbersIn(text = "") {
  return (text.match(TOKENS) ?? []).filter((token) => /^[-\d]/.test(token));
}

/**
 * The text of each member of an object. Of a repeated name, the last counts.
 * @param {string} text
 */
function membersOf(text) {
  /** @type {Map<string, string>} */
  const members = new Map();
  let depth = 0;
  let previous = "";
  let name = "";
  let from = -1;
  for (const { 0: token, index } of text.matchAll(TOKENS)) {
    if (depth === 1 && token === ":") [name, from] = [JSON.parse(previous), index + 1];
    if (depth === 1 && from >= 0 && (token === "," || token === "}")) members.set(name, text.slice(from, index).trim());
    if (token === "{" || token === "[") depth++;
    if (token === "}" || token === "]") depth--;
    previous = token;
  }
  return members;
}

/**
 * @param {any} value
 * @param {any} parsed
 * @returns {boolean}
 */
function isSame(value, parsed) {
  if (typeof parsed !== "object" || parsed === null) return value === parsed;
  const kindOf = (/** @type {unknown} */ each) => Object.prototype.toString.call(each);
  const names = Object.keys(parsed);
  return (
    kindOf(value) === kindOf(parsed) &&
    (!Array.isArray(value) || value.length === parsed.length) &&
    Object.keys(value).length === names.length &&
    names.every((name) => Object.hasOwn(value, name) && isSame(value[name], parsed[name]))
  );
}
