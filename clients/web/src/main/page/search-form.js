// A search as the form's fields, and as words.

import { conditionTexts, parseConditions, parsePhrases, phrasesText } from "./conditions.js";
import { element, inputById } from "./dom.js";

/** @import { Polygon } from "./area.js" */
/** @import { Where } from "./conditions.js" */
/**
 * @typedef {Omit<import("./nearwatch.js").Subscription, "where" | "all" | "area"> & {where?: Where, all?: string[],
 *   area?: Polygon}} Subscription As much of one as the form can ask.
 */

/** A field as a refusal begins with it, and any index or attribute that follows. */
const API_NAME =
  /^(keywords|k|where|all|none|within_m|existing|area|alert\.drop|alert)(?:\[(\d+)\]|\.([^\s.[]+))?(?:[.[]\S*)?(?= )/;

const PIN = /^\s*([-+]?\d+(?:\.\d+)?)\s*[,; ]\s*([-+]?\d+(?:\.\d+)?)\s*$/;

/**
 * @returns {Subscription}
 * @throws {SyntaxError} With words for the visitor.
 */
export function readForm() {
  const pin = inputById("pin").value.match(PIN);
  if (!pin) throw new SyntaxError("Click the map, or type a latitude and a longitude such as 52.52, 13.405");
  const [lat, lon] = [Number(pin[1]), Number(pin[2])];
  if (Math.abs(lat) > 90 || Math.abs(lon) > 180) {
    throw new SyntaxError("A pin is a latitude from -90 to 90, and then a longitude from -180 to 180");
  }
  const within = inputById("within");
  const [area, drop] = ["area", "drop"].map((id) => inputById(id).value.trim());
  const search = {
    lat,
    lon,
    keywords: keywordsIn("keywords"),
    k: inputById("k").valueAsNumber,
    within_m: within.value ? Math.round(1000 * within.valueAsNumber) : undefined,
    where: parseConditions(inputById("where").value),
    all: keywordsIn("all"),
    none: keywordsIn("none"),
    existing: inputById("existing").checked || undefined,
    area: area ? JSON.parse(area) : undefined,
    alert: drop ? { drop } : inputById("alert").checked ? {} : undefined,
  };
  if (!(search.keywords || search.within_m || search.where || search.all || search.area)) {
    throw new SyntaxError("Type a keyword, give a filter, or draw an area");
  }
  return search;
}

/**
 * Calls the field that a refusal begins with by its label in the form.
 * @param {string} refusal
 */
export function inFormsWords(refusal) {
  return refusal
    .replace(/(?<=must be [^,]*\d) strings\b/, " words or phrases")
    .replace(API_NAME, (_, name, index, attribute) => {
      const id = { within_m: "within", "alert.drop": "drop" }[String(name)] ?? name;
      const field = id === "area" ? "The area" : `“${inputById(id).labels?.[0].textContent?.split(",")[0].trim()}”`;
      if (id === "area") return field;
      return attribute ? `“${attribute}” in ${field}` : index ? `Entry ${Number(index) + 1} of ${field}` : field;
    });
}

/**
 * Why a search that has found nothing may not mean what the visitor does.
 * @param {Subscription} search
 */
export function doubtsAbout({ keywords = [], where }) {
  const phrase = keywords.find((keyword) => /\s/.test(keyword));
  return [
    phrase ? ` “${phrase}” is one phrase; to find either word, put a comma between them.` : "",
    where ? " Attributes and their values must be spelled as in the posts, capitals included." : "",
  ].join("");
}

/** @param {Subscription} search */
export function fillForm(search) {
  for (const [id, text] of Object.entries(fieldsOf(search))) inputById(id).value = text;
  inputById("existing").checked = Boolean(search.existing);
  inputById("alert").checked = Boolean(search.alert);
}

/**
 * @param {Subscription} one
 * @param {Subscription} other
 */
export function isSameSearch(one, other) {
  const all = (/** @type {Subscription} */ each) => JSON.stringify([fieldsOf(each), each.existing, each.alert]);
  return all(one) === all(other);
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
    ...(search.keywords ? chips("", " or ", search.keywords) : ["Anything"]),
    ...chips(" with ", " and ", search.all),
    ...chips(" without ", " or ", search.none),
    ...chips(" where ", " and ", conditionTexts(search.where)),
    search.area ? " in the area," : "",
    within ? ` within ${within} km of ${pin}` : ` near ${pin}`,
  ];
}

/**
 * By the id of each field.
 * @param {Subscription} search
 */
function fieldsOf({ lat, lon, keywords = [], k, within_m, where, all = [], none = [], area, alert }) {
  return {
    pin: [lat, lon].map((degrees) => degrees.toLocaleString("en", { maximumFractionDigits: 7 })).join(", "),
    keywords: phrasesText(keywords),
    k: String(k),
    within: within_m ? String(within_m / 1000) : "",
    where: conditionTexts(where).join(", "),
    all: phrasesText(all),
    none: phrasesText(none),
    area: area ? JSON.stringify(area) : "",
    drop: alert?.drop ?? "",
  };
}

/** @param {string} id */
function keywordsIn(id) {
  const words = parsePhrases(inputById(id).value, id !== "all");
  return words.length > 0 ? words : undefined;
}
