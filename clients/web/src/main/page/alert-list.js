// The alerts of the visitor's search, newest first.

import { byId, distance, element, figure, say } from "./dom.js";
import { factsOf } from "./match-list.js";
import { NearwatchError } from "./nearwatch.js";
import { Stored } from "./stored.js";

/** @import { PostAlerts, ResumePoint, Watch } from "./nearwatch.js" */
/** @import { Search } from "./searches.js" */
/** @import { Session } from "./session.js" */

/**
 * @typedef {object} Inbox All of one search's alerts up to a place, and any that have come since. Tabs overwrite each
 *   other's, which loses nothing, since each is whole.
 * @property {string} id Its first subscription's.
 * @property {ResumePoint} [place]
 * @property {PostAlerts[]} events The newest first, each with only this search's alert.
 * @property {number} earlier How many more there were.
 * @property {boolean} [hasGap]
 */

const SHOWN = 10;

const CAUSES = { new: "new", entered: "now matches", drop: "dropped", unknown: "edited" };

export class AlertList {
  #session;
  /** @type {Stored<Inbox>} */
  #stored;
  /** @type {Inbox} */
  #inbox = { id: "", events: [], earlier: 0 };
  /** @type {string[]} The subscriptions that the search has had. Each began before the last ended. */
  #ids = [];
  #isUnbounded = true;
  /** @type {Watch | undefined} */
  #stream;
  /** @type {Map<number, HTMLElement>} By the post's position. */
  #rows = new Map();

  /**
   * @param {Session} session
   * @param {string} storedAs
   */
  constructor(session, storedAs) {
    this.#session = session;
    this.#stored = new Stored(storedAs);
    // A browser has few connections, so hidden tabs hold none, and catch up later.
    document.addEventListener("visibilitychange", () => this.#listen());
  }

  /**
   * Goes on where this browser last was, or else from the search's beginning.
   * @param {Search | undefined} search
   */
  follow(search) {
    this.#ids = search?.alert ? [...(search.former ?? []), search.id] : [];
    const id = this.#ids.at(0) ?? "";
    const kept = this.#stored.get();
    const place = search?.since === undefined ? undefined : { after: search.since };
    this.#inbox = kept?.id === id ? kept : { id, place, events: [], earlier: 0 };
    if (!id) this.#stored.set(undefined);
    this.#isUnbounded = !search?.area && !search?.within_m;
    this.#rows.clear();
    byId("alerts").hidden = !id;
    this.#tellOfGap();
    this.#arrange();
    this.#listen();
  }

  #listen() {
    this.#stream?.close();
    this.#stream = undefined;
    if (!this.#inbox.id || document.hidden) return;
    const stream = this.#session.client.alerts(
      {
        onAlerts: (event) => this.#add(event),
        onResumable: (place) => {
          this.#reach(place);
          say("alert-state", "");
        },
        onProgress: () => say("alert-state", ""),
        onHeldUp: () => say("alert-state", "held up"),
        onInterruption: () => say("alert-state", "reconnecting"),
      },
      this.#inbox.place,
    );
    this.#stream = stream;
    say("alert-state", "connecting");
    stream.done.catch((failure) => this.#stream === stream && this.#fail(failure));
  }

  /** @param {unknown} failure */
  #fail(failure) {
    const cause = this.#session.explain(failure);
    say("alert-state", "stopped");
    if (failure instanceof NearwatchError && failure.oldest !== undefined) {
      this.#inbox.hasGap = true;
      this.#tellOfGap();
      this.#reach({ after: failure.oldest });
      this.#listen();
    } else {
      say("alert-problem", `The search alerts, but this page cannot show that: ${cause}.`);
    }
  }

  #tellOfGap() {
    say("alert-problem", this.#inbox.hasGap ? "Some alerts could no longer be read, and are missing here." : "");
  }

  /** @param {PostAlerts} event */
  #add({ post, previous, alerts }) {
    const { events } = this.#inbox;
    const own = alerts.filter(({ id }) => this.#ids.includes(id));
    if (own.length === 0 || events.some((each) => each.post.position === post.position)) return;
    events.push({ post, previous, alerts: own });
    events.sort((a, b) => b.post.position - a.post.position);
    this.#arrange();
  }

  /**
   * Only an alert that cannot come again is given up for a count.
   * @param {ResumePoint} place
   */
  #reach(place) {
    const inbox = this.#inbox;
    const events = inbox.events.filter(({ post }, i) => i < SHOWN || post.position > place.after);
    this.#inbox = { ...inbox, place, events, earlier: inbox.earlier + inbox.events.length - events.length };
    this.#stored.set(this.#inbox);
  }

  /** Rows that stay are left in place, so that only a new one flashes. */
  #arrange() {
    const { events, earlier } = this.#inbox;
    this.#rows = new Map(
      events.slice(0, SHOWN).map((each) => [each.post.position, this.#rows.get(each.post.position) ?? rowOf(each)]),
    );
    const list = byId("alert-rows");
    for (const [i, row] of [...this.#rows.values()].entries()) {
      if (list.children[i] !== row) list.insertBefore(row, list.children[i] ?? null);
    }
    while (list.children.length > this.#rows.size) list.lastChild?.remove();
    const count = events.length + earlier;
    const none = `None yet. Every new match will come here${this.#isUnbounded ? ", however far it is" : ""}.`;
    say("alert-hint", count === 0 ? none : count > SHOWN ? `And ${figure(count - SHOWN)} before these.` : "");
    say("alert-count", `${figure(count)} ${count === 1 ? "alert" : "alerts"}`);
    byId("alert-count").hidden = count === 0;
  }
}

/** @param {PostAlerts} event */
function rowOf({ post, previous, alerts: [own] }) {
  return element(
    "li",
    "",
    element("span", "chip", CAUSES[own.cause]),
    element("span", "text", post.text || post.keywords.join(", ")),
    element("span", "distance", distance(own.distance_m)),
    element("span", "facts", ...factsOf(post, previous)),
  );
}
