// The only ways in which the page makes or fills elements. None of them parses markup.

/** @param {string} id */
export function byId(id) {
  const found = document.getElementById(id);
  if (!found) throw new Error(`the page has no #${id}`);
  return found;
}

/** @param {string} id */
export function inputById(id) {
  return /** @type {HTMLInputElement} */ (byId(id));
}

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {string} className
 * @param {...(Node | string)} children
 */
export function element(tag, className, ...children) {
  const made = document.createElement(tag);
  made.className = className;
  made.append(...children);
  return made;
}

/**
 * The second half of a double click would meet whatever the first has put in that place.
 * @param {UIEvent} click
 */
export function isRepeat(click) {
  return click.detail > 1;
}

/**
 * @param {string} id
 * @param {string} text
 */
export function say(id, text) {
  // A screen reader would repeat an alert that is set again.
  if (byId(id).textContent !== text) byId(id).textContent = text;
}

/**
 * @param {string} id
 * @param {string} text
 * @param {"good" | "bad" | ""} mood
 */
export function badge(id, text, mood = "") {
  say(id, text);
  byId(id).className = `badge ${mood}`;
}

/**
 * @param {number} value
 * @param {string} [unit]
 */
export function figure(value, decimals = 0, unit = "") {
  const digits = { minimumFractionDigits: decimals, maximumFractionDigits: decimals };
  return Number.isFinite(value) ? value.toLocaleString("en", digits) + unit : "–";
}

/** @param {number | string} when */
export function clockTime(when) {
  const time = new Date(when);
  const isToday = time.toDateString() === new Date().toDateString();
  return time.toLocaleString("en-GB", { dateStyle: isToday ? undefined : "medium", timeStyle: "medium" });
}

/** @param {number} meters */
export function distance(meters) {
  return meters < 1000 ? figure(meters, 0, " m") : figure(meters / 1000, meters < 100_000 ? 1 : 0, " km");
}
