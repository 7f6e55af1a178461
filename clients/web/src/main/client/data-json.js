// Users' data as text. JSON.parse rounds long numbers and drops repeated keys, and Node 20 cannot give their source.

import { NearwatchError } from "./error.js";
import { needsSpelling, respelled } from "./respelling.js";

/** @import { AsRead, Match } from "./nearwatch.js" */

/** A whole string, a bracket, a comma or a colon. What lies between these is numbers, words and spaces. */
const TOKENS = /"[^"\\]*(?:\\.[^"\\]*)*"|[[\]{},:]/g;

/**
 * Parses an event or a post, and gives whatever has `data` its `dataJson`.
 * @param {string} json
 */
export function parseResult(json) {
  return parseWithData(json, ["posts", "matches", "added"]);
}

/**
 * The same for an event of alerts.
 * @param {string} json
 */
export function parseAlerts(json) {
  return parseWithData(json, ["post", "alerts"]);
}

/**
 * The same for the answer to a read. A search also gets `asRead`, if parsing has lost anything.
 * @param {string} json
 */
export function parseReading(json) {
  return withAsRead(json, parseWithData(json, ["matches"]), []);
}

/**
 * The same for a page of subscriptions.
 * @param {string} json
 */
export function parsePage(json) {
  return withAsRead(json, parseWithData(json, ["subscriptions"]), ["subscriptions"]);
}

/**
 * @param {string} json An object.
 * @param {string[]} holders Its members that may have data, like itself. Each is an object or a list of them.
 */
function parseWithData(json, holders) {
  const whole = JSON.parse(json);
  for (const { holder, text } of textsOf("data", json, whole, holders)) withDataJson(holder, text);
  return whole;
}

/**
 * `asRead` is an ordinary member, so that every kind of copy keeps it.
 * @param {string} json
 * @param {any} whole
 * @param {string[]} holders
 */
function withAsRead(json, whole, holders) {
  for (const field of ["where", "data"]) {
    for (const { holder, text } of textsOf(field, json, whole, holders)) {
      if (needsSpelling(text)) holder.asRead = { ...holder.asRead, [field]: text };
      if (field === "data") Object.defineProperty(holder, "toJSON", { value: savedSearch });
    }
  }
  return whole;
}

/**
 * With `asRead.data`, a `dataJson` that was only saved can be told from one that the caller has given.
 * @this {{dataJson: string, asRead?: AsRead}}
 */
function savedSearch() {
  return { ...this, dataJson: this.dataJson, asRead: { ...this.asRead, data: this.dataJson, isSaved: true } };
}

/**
 * `dataJson` is not enumerable, so a post that is made from a match can be given other `data`. But
 * `JSON.stringify` keeps it, since a saved match would otherwise lose its exact numbers.
 * @template {object} T
 * @param {T} match
 * @param {string | void} dataJson
 */
function withDataJson(match, dataJson) {
  return Object.defineProperties(match, {
    dataJson: { value: dataJson },
    toJSON: { value: savedForm, configurable: true },
  });
}

/** @this {Match} */
function savedForm() {
  return { ...this, dataJson: this.dataJson };
}

/**
 * A match that a caller has kept, as it was when it was heard.
 * @param {Match} kept
 * @returns {Match}
 */
export function restored(kept) {
  const { dataJson, ...match } = kept;
  return dataJson === undefined ? match : withDataJson({ ...match, data: JSON.parse(dataJson) }, dataJson);
}

/**
 * False for a match that was kept without the text of its data.
 * @param {Match} match
 */
export function isWhole(match) {
  return match.data === undefined || match.dataJson !== undefined;
}

/**
 * A post as one subscription sees it. A spread would drop its `dataJson`.
 * @template {object} T
 * @param {T} post
 * @param {number} distance_m
 * @returns {T}
 */
export function matchOf(post, distance_m) {
  return Object.assign(Object.defineProperties(/** @type {T} */ ({}), Object.getOwnPropertyDescriptors(post)), {
    distance_m,
  });
}

/**
 * Users' own names may be "data" too, so it goes by where a name stands.
 * @param {string} field
 * @param {string} json
 * @param {any} whole The same, parsed.
 * @param {string[]} holders
 */
function* textsOf(field, json, whole, holders) {
  const quoted = `"${field}"`;
  if (!json.includes(quoted)) return;
  let depth = 0;
  let previous = "";
  /** @type {string | undefined} The holder that it is in. */
  let member;
  let element = 0;
  let dataDepth = 1;
  let from = -1;
  for (const { 0: token, index } of json.matchAll(TOKENS)) {
    if (depth === dataDepth && from >= 0 && (token === "," || token === "}")) {
      const holder = member === undefined ? whole : whole[member];
      yield { holder: Array.isArray(holder) ? holder[element] : holder, text: json.slice(from, index) };
      from = -1;
    }
    if (depth === 1 && token === ":") {
      member = holders.find((name) => previous === `"${name}"`);
      element = 0;
      dataDepth = 1;
    }
    if (depth === dataDepth && token === ":" && previous === quoted) from = index + 1;
    if (depth === 1 && member && (token === "{" || token === "[")) dataDepth = token === "{" ? 2 : 3;
    if (depth === 2 && token === ",") element++;
    if (token === "{" || token === "[") depth++;
    if (token === "}" || token === "]") depth--;
    previous = token;
  }
}

/**
 * A write as one line of JSON. Its `dataJson`, if any, stands in for its `data`, unless it is only what was read.
 * @param {{dataJson?: string, asRead?: AsRead, data?: unknown, where?: unknown}} write
 */
export function writeLine({ dataJson, asRead, ...fields }) {
  if (dataJson === undefined && !asRead) return JSON.stringify(fields, unaltered);
  const { data, where, ...plain } = fields;
  const isGiven = dataJson !== undefined && (dataJson !== asRead?.data || data === undefined);
  if (isGiven && dataJson === asRead?.data && asRead.isSaved) {
    throw new NearwatchError(400, "this search has dataJson but no data; remove both, or give both");
  }
  const texts = {
    where: respelled("where", where, asRead?.where, unaltered),
    data: isGiven ? dataJson : respelled("data", data, asRead?.data, unaltered),
  };
  const members = Object.entries(texts).map(([name, text]) => (text === undefined ? "" : `,"${name}":${inLine(text)}`));
  return `${JSON.stringify(plain, unaltered).slice(0, -1)}${members.join("")}}`;
}

/** @param {string} text */
function inLine(text) {
  JSON.parse(text); // Throws unless it is one value, so it cannot add a field or a line.
  return text.replace(/[\r\n]/g, " ").replace(/\p{Cs}/gu, (half) => JSON.stringify(half).slice(1, -1));
}

/**
 * A replacer that refuses what JSON cannot hold. `JSON.stringify` would leave it out, or write `{}` or `null`, which
 * to a gateway means absent.
 * @this {any}
 * @param {string} name
 * @param {unknown} value After its `toJSON`.
 */
function unaltered(name, value) {
  if (typeof value === "string" || typeof value === "boolean" || Number.isFinite(value)) return value;
  const given = this[name];
  const isElement = Array.isArray(this);
  const kind = Object.prototype.toString.call(value).slice("[object ".length, -1);
  if (["Object", "Array", "String", "Boolean"].includes(kind) || given === null) return value;
  if ((kind === "Number" && Number.isFinite(Number(value))) || (given === undefined && !isElement)) return value;
  const got = ["Number", "Null", "Undefined"].includes(kind) ? String(given) : `a ${kind}`;
  const rule = kind === "Number" ? "a finite number" : "a JSON value";
  throw new NearwatchError(400, `${isElement ? `element ${name} of a list` : name} must be ${rule}, got ${got}`);
}
