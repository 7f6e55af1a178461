// Says whether the list is live, and if not, why. A stream that moves may still be far behind, so the
// proof is a plain read, whose position is past every write that was acknowledged when it began.

import { badge, byId, clockTime, say } from "./dom.js";
import { NearwatchError } from "./nearwatch.js";

/** @import { Session } from "./session.js" */

/** The 2 s that a healthy cluster promises, the second between two reads, and half a second to spare. */
const LIVE_MS = 3500;

/** Short beside the seconds after which a list is stale, so that the label is never far behind. */
const LOOK_MS = 250;

export class Liveness {
  #session;
  #id = "";
  #position = 0;
  /** @type {{position: number, atMs: number}[]} Reads that the stream has yet to catch up with. */
  #ahead = [];
  /** When the list last held all that there was, or else when it was asked for. */
  #currentAtMs = 0;
  #proven = false;
  /** @type {{state: string, cause: string} | undefined} */
  #broken;
  #readFailure = "";

  /** The worst of the cluster's problems, for a visitor who may see them. */
  clusterProblem = "";

  /** A read has found that the cluster does not know the subscription. */
  onUnknown = () => {};

  /** @param {Session} session */
  constructor(session) {
    this.#session = session;
    setInterval(() => this.#show(), LOOK_MS);
    document.addEventListener("visibilitychange", () => {
      if (!document.hidden) this.#doubt();
    });
  }

  /** @param {string | undefined} id */
  follow(id) {
    this.#id = id ?? "";
    this.#position = 0;
    this.#broken = undefined;
    this.#doubt();
  }

  /** @param {number} position */
  reach(position) {
    this.#position = position;
    this.#broken = undefined;
    this.#settle();
  }

  /** @param {string} cause */
  interrupt(cause) {
    this.#broken = { state: "reconnecting", cause };
    this.#show();
  }

  /** @param {string} cause */
  stop(cause) {
    this.#broken = { state: "stopped", cause };
    this.#show();
  }

  async refresh() {
    const id = this.#id;
    if (!id || this.#broken?.state === "stopped") return;
    const atMs = Date.now();
    try {
      const { position } = await this.#session.impatientClient().read(id);
      if (id !== this.#id) return;
      // The oldest and the newest are enough, however long the stream stands still.
      this.#ahead = [...this.#ahead.slice(0, 1), { position, atMs }];
      this.#readFailure = "";
      this.#settle();
    } catch (failure) {
      if (!(failure instanceof NearwatchError)) throw failure;
      if (id !== this.#id) return;
      this.#readFailure = failure.message;
      if (failure.status === 404 && this.#position > 0) this.onUnknown();
    }
  }

  /** Nothing has been read for this list yet, or for as long as its tab was hidden. */
  #doubt() {
    this.#ahead = [];
    this.#readFailure = "";
    this.#currentAtMs = Date.now();
    this.#proven = false;
    this.#show();
    this.refresh();
  }

  #settle() {
    for (const { atMs } of this.#ahead.filter(({ position }) => position <= this.#position)) {
      this.#currentAtMs = atMs;
      this.#proven = true;
    }
    this.#ahead = this.#ahead.filter(({ position }) => position > this.#position);
    this.#show();
  }

  #show() {
    // The wall clock, since it also runs while the machine sleeps. One that was set back proves nothing.
    const isStale = Boolean(this.#id && (this.#broken || Math.abs(Date.now() - this.#currentAtMs) > LIVE_MS));
    byId("matches").classList.toggle("stale", isStale);
    if (isStale) {
      const cause = this.#broken?.cause || this.clusterProblem || this.#readFailure || "the cluster is behind";
      const since = this.#proven ? ` since ${clockTime(this.#currentAtMs)}` : "";
      badge("link", this.#broken?.state ?? "held up", "bad");
      say("stale", `${cause}. The list may lack posts${since}.`);
    } else {
      badge("link", this.#id ? (this.#proven ? "live" : "connecting") : "no pin", this.#proven ? "good" : "");
      say("stale", "");
    }
  }
}
