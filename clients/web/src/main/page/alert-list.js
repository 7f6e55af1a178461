// The alerts of the visitor's search, newest first.

import { byId, distance, element, say } from "./dom.js";
import { factsOf } from "./match-list.js";
import { NearwatchError } from "./nearwatch.js";

/** @import { PostAlerts, ResumePoint, Watch } from "./nearwatch.js" */
/** @import { Session } from "./session.js" */

const SHOWN = 10;

const CAUSES = { new: "new", entered: "now matches", drop: "dropped", unknown: "edited" };

export class AlertList {
  #session;
  #id = "";
  /** @type {ResumePoint | undefined} */
  #place;
  /** @type {Watch | undefined} */
  #stream;
  /** @type {Map<number, HTMLElement>} By the post's position. */
  #rows = new Map();

  /** @param {Session} session */
  constructor(session) {
    this.#session = session;
    // A browser has few connections, so hidden tabs hold none, and catch up later.
    document.addEventListener("visibilitychange", () => this.#listen());
  }

  /**
   * @param {string | undefined} id Of a search that alerts.
   * @param {number} [after] If left out, the present.
   */
  follow(id, after) {
    this.#id = id ?? "";
    this.#place = after === undefined ? undefined : { after };
    this.#rows.clear();
    byId("alerts").hidden = !id;
    say("alert-problem", "");
    this.#arrange();
    this.#listen();
  }

  #listen() {
    this.#stream?.close();
    this.#stream = undefined;
    if (!this.#id || document.hidden) return;
    const stream = this.#session.client.alerts(
      {
        onAlerts: (event) => this.#add(event),
        onResumable: (place) => {
          this.#place = place;
          say("alert-state", "");
        },
        onProgress: () => say("alert-state", ""),
        onHeldUp: () => say("alert-state", "held up"),
        onInterruption: () => say("alert-state", "reconnecting"),
      },
      this.#place,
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
      say("alert-problem", "Some alerts could no longer be read, and are missing here.");
      this.#place = { after: failure.oldest };
      this.#listen();
    } else {
      say("alert-problem", `The search alerts, but this page cannot show that: ${cause}.`);
    }
  }

  /** @param {PostAlerts} event */
  #add({ post, previous, alerts }) {
    const own = alerts.find(({ id }) => id === this.#id);
    if (!own || this.#rows.has(post.position)) return;
    const row = element(
      "li",
      "",
      element("span", "chip", CAUSES[own.cause]),
      element("span", "text", post.text || post.keywords.join(", ")),
      element("span", "distance", distance(own.distance_m)),
      element("span", "facts", ...factsOf(post, previous)),
    );
    this.#rows.set(post.position, row);
    this.#arrange();
  }

  /** Rows that stay are left in place, so that only a new one flashes. */
  #arrange() {
    this.#rows = new Map([...this.#rows].sort(([a], [b]) => b - a).slice(0, SHOWN));
    const list = byId("alert-rows");
    for (const [i, row] of [...this.#rows.values()].entries()) {
      if (list.children[i] !== row) list.insertBefore(row, list.children[i] ?? null);
    }
    while (list.children.length > this.#rows.size) list.lastChild?.remove();
    say("alert-hint", this.#rows.size > 0 ? "" : "None yet. Every new match will come here, however far it is.");
  }
}
