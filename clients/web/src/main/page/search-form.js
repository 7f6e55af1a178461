// A search as the form's fields, and as words.

import { COMMA, conditionTexts, parseConditions } from "./conditions.js";
import { element, inputById } from "./dom.js";

/** @import { Where } from "./conditions.js" */
/**
 * @typedef {Omit<import("./nearwatch.js").Subscription, "where" | "all" | "area"> & {where?: Where, all?: string[]}}
 *   Subscription As much of one as the form can ask.
 */

const PIN = /^\s*([-+]?\d+(?:\.\d+)?)\s*[,; ]\s*([-+]?\d+(?:\.\d+)?)\s*$/;

/**
 * @returns {Subscription}
 * @throws {SyntaxError} With words for the visitor.
 */
export function readForm() {
  const pin = inputById("pin").value.match(PIN);
  if (!pin) throw new SyntaxError("Click the map, or type a latitude and a longitude such as 52.52, 13.405");
  const within = inputById("within");
  return {
    lat: Number(pin[1]),
    lon: Number(pin[2]),
    keywords: keywordsIn("keywords") ?? [],
    k: inputById("k").valueAsNumber,
    within_m: within.value ? Math.round(1000 * within.valueAsNumber) : undefined,
    where: parseConditions(inputById("where").value),
    all: keywordsIn("all"),
    none: keywordsIn("none"),
    existing: inputById("existing").checked || undefined,
  };
}

/**
 * Calls the field that a refusal begins with by its label in the form.
 * @param {string} refusal
 */
export function inFormsWords(refusal) {
  return refusal.replace(
    /^(where|all|none)(?=[.[]| must| has)/,
    (id) => `“${inputById(id).labels?.[0].textContent?.trim()}”`,
  );
}

/** @param {Subscription} search */
export function fillForm(search) {
  for (const [id, text] of Object.entries(fieldsOf(search))) inputById(id).value = text;
  inputById("existing").checked = Boolean(search.existing);
}

/**
 * @param {Subscription} one
 * @param {Subscription} other
 */
export function isSameSearch(one, other) {
  return one.existing === other.existing && JSON.stringify(fieldsOf(one)) === JSON.stringify(fieldsOf(other));
}

/**
 * The heading of a search's list.
 * @param {Subscription} search
 */
export function describe(search) {
  /** @type {(first: string, between: string, words?: string[]) => (string | Node)[]} */
  const chips = (first, between, words = []) =>
    words.flatMap((word, i) => [i > 0 ? between : first, element("bdi", "chip", word)]);
  const { pin, within } = fieldsOf(search);
  return [
    ...chips("", " or ", search.keywords),
    ...chips(" with ", " and ", search.all),
    ...chips(" without ", " or ", search.none),
    ...chips(" where ", " and ", conditionTexts(search.where)),
    within ? ` within ${within} km of ${pin}` : ` near ${pin}`,
  ];
}

/**
 * By the id of each field.
 * @param {Subscription} search
 */
function fieldsOf({ lat, lon, keywords = [], k, within_m, where, all = [], none = [] }) {
  return {
    pin: [lat, lon].map((degrees) => degrees.toLocaleString("en", { maximumFractionDigits: 7 })).join(", "),
    keywords: keywords.join(", "),
    k: String(k),
    within: within_m ? String(within_m / 1000) : "",
    where: conditionTexts(where).join(", "),
    all: all.join(", "),
    none: none.join(", "),
  };
}

/** @param {string} id */
function keywordsIn(id) {
  const words = inputById(id)
    .value.split(COMMA)
    .map((word) => word.trim())
    .filter(Boolean);
  return words.length > 0 ? words : undefined;
}
