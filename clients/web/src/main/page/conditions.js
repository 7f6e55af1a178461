// A subscription's `where` as a line that people can type, such as: price <= 100, condition = new or used

/** @import { Value } from "./nearwatch.js" */
/** @typedef {Record<string, Value | Value[] | {min?: number, max?: number}>} Where */

/** A comma between digits belongs to a number, as in "2,5 Zimmer". */
const COMMA = /[;，、；،]|(?<!\d),|,(?!\d)/;

const QUOTED = /"(?:[^"\\]|\\.)*"/;
const OR = /\s+or\s+/i;
const CONDITION = new RegExp(`^(${QUOTED.source}|[^"<>=!≤≥]+?)\\s*(<=|>=|[≤≥]|==?)\\s*(.+)$`);

/** A postcode such as 01067 is no number. */
const NUMBER = /^-?(0|[1-9]\d*)(\.\d+)?(e[-+]\d+)?$/;

const CURRENCY = `(${Intl.supportedValuesOf("currency").join("|")})`;

/** Such as 20-50, 20+ or €20; .5, +5 or 5.; 1,200; and 20 EUR. As text, it would match no number. */
const ALMOST_NUMBER = new RegExp(
  [
    /^\p{Sc}|^\d[\d.,]*\s*(\p{Sc}|\+$|([-–—]|\.\.+|to)\s*\p{Sc}?\d[\d.,]*\s*\p{Sc}?$)/u.source,
    /^(-?\.\d+|[+−]\d[\d.,]*|-?\d+\.)$/.source,
    /^-?(\d+,\d+|\d{1,3}([,'’\s]\d{3})+([.,]\d+)?|\d{1,3}(\.\d{3})+(\.\d{3}|,\d+))$/.source,
    String.raw`^(\d[\d.,'’\s]*${CURRENCY}|${CURRENCY}\s*\d[\d.,'’\s]*)$`,
  ].join("|"),
  "iu",
);

/** Text that needs no quotes, unless it reads as a number, a boolean or a list. */
const PLAIN = /^[\p{L}\p{N}_.-]+( [\p{L}\p{N}_.-]+)*$/u;

/**
 * @param {string} line
 * @returns {Where | undefined}
 * @throws {SyntaxError} With words for the visitor.
 */
export function parseConditions(line) {
  /** @type {Map<string, Where[string]>} */
  const where = new Map();
  // A phone types curled quotes.
  for (const condition of split(line.replace(/[“”„]/g, '"'), COMMA)) {
    const [, left, sign, right] = condition.match(CONDITION) ?? [];
    const [otherSign] = condition.replace(QUOTED, "").match(/[<>=!≠]*[<>!≠][<>=]*/) ?? [];
    if (!sign && otherSign && !/^[<>]=$/.test(otherSign)) {
      throw new SyntaxError(`“${condition}” needs =, <= or >=, since “${otherSign}” is not offered`);
    }
    if (!sign) throw new SyntaxError(`“${condition}” needs a name, then =, <= or >=, and a value`);
    const name = unquoted(left);
    const values = sign[0] === "=" ? split(right, OR).map(parseValue) : [];
    /** @type {Where[string]} */
    const wish = values.length > 1 ? values : values.length > 0 ? values[0] : rangeEnd(condition, sign, right);
    const earlier = where.get(name);
    const isOtherEnd = isRange(earlier) && isRange(wish) && !(Object.keys(wish)[0] in earlier);
    if (where.has(name) && !isOtherEnd) {
      const advice =
        isRange(earlier) || isRange(wish)
          ? "give it one <= and one >= at most, or else values"
          : "join its values with “or”";
      throw new SyntaxError(`“${name}” comes twice; ${advice}`);
    }
    where.set(name, isRange(earlier) && isRange(wish) ? { ...earlier, ...wish } : wish);
  }
  return where.size > 0 ? Object.fromEntries(where) : undefined;
}

/**
 * Each condition, as `parseConditions` reads it.
 * @param {Where} where
 */
export function conditionTexts(where = {}) {
  return Object.entries(where).flatMap(([key, wish]) => {
    const name = valueText(key);
    if (!isRange(wish)) return `${name} = ${[wish].flat().map(valueText).join(" or ")}`;
    return Object.entries(wish).map(([end, value]) => `${name} ${end === "min" ? ">=" : "<="} ${value}`);
  });
}

/**
 * The phrases in a line such as: bike, sofa or "trick or treat".
 * @param {string} line
 * @param {boolean} isChoice Whether “or” parts them too.
 */
export function parsePhrases(line, isChoice) {
  const between = isChoice ? new RegExp(`${COMMA.source}|${OR.source}`) : COMMA;
  // A mark straight after a word or a number means inches.
  const pieces = split(line.replace(/[“”„]/g, '"'), between, /(?<![\p{L}\p{N}])"[^"]*"/u);
  return pieces.map((piece) => piece.replace(/^"([^"]*)"$/, "$1"));
}

/**
 * The line that `parsePhrases` reads as these.
 * @param {string[]} phrases
 */
export function phrasesText(phrases) {
  return phrases.map((phrase) => (OR.test(phrase) || COMMA.test(phrase) ? `"${phrase}"` : phrase)).join(", ");
}

/**
 * The pieces between the separators that are not in quotes.
 * @param {string} text
 * @param {RegExp} separator
 */
function split(text, separator, quoted = QUOTED) {
  const either = new RegExp(`${quoted.source}|${separator.source}`, "giu");
  const lines = text.replace(either, (found) => (found[0] === '"' ? found : "\n")).split("\n");
  return lines.map((piece) => piece.trim()).filter(Boolean);
}

/**
 * @param {string} condition
 * @param {string} sign
 * @param {string} text
 */
function rangeEnd(condition, sign, text) {
  const value = NUMBER.test(text) && !ALMOST_NUMBER.test(text) ? parseValue(text) : undefined;
  if (typeof value !== "number") {
    throw new SyntaxError(`“${condition}” needs one plain number, such as 1200.5`);
  }
  return /[<≤]/.test(sign) ? { max: value } : { min: value };
}

/**
 * @param {Where[string] | undefined} wish
 * @returns {wish is {min?: number, max?: number}}
 */
function isRange(wish) {
  return typeof wish === "object" && !Array.isArray(wish);
}

/** @param {string} text */
function parseValue(text) {
  if (text === "true" || text === "false") return text === "true";
  if (ALMOST_NUMBER.test(text)) {
    throw new SyntaxError(
      `“${text}” is no plain number; write one such as 1200.5, give a range with >= and <=, or put text in quotes`,
    );
  }
  if (!NUMBER.test(text)) return unquoted(text);
  if (Math.abs(Number(text)) > Number.MAX_SAFE_INTEGER) throw new SyntaxError(`a browser would round ${text}`);
  return Number(text);
}

/** @param {string} text */
function unquoted(text) {
  if (text.match(QUOTED)?.[0] === text) return text.slice(1, -1).replace(/\\(.)/g, "$1");
  if (/["<>=≤≥|]/.test(text)) {
    throw new SyntaxError(`“${text}” is not one value; put commas between conditions, and “or” between values`);
  }
  return text;
}

/** @param {Value} value */
function valueText(value) {
  if (typeof value !== "string") return String(value);
  const isPlain =
    PLAIN.test(value) &&
    !OR.test(` ${value} `) &&
    !NUMBER.test(value) &&
    !ALMOST_NUMBER.test(value) &&
    parseValue(value) === value;
  return isPlain ? value : `"${value.replace(/["\\]/g, "\\$&")}"`;
}
