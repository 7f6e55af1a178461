// Says whether the list is live, and if not, why. A stream that moves may still be far behind, so the
// proof is a plain read, whose position is past every write that was acknowledged when it began.

import { badge, byId, clockTime, say } from "./dom.js";
import { NearwatchError } from "./nearwatch.js";

/** @import { Session } from "./session.js" */

/** The 2 s that a healthy cluster promises, the second between two reads, and half a second to spare. */
const LIVE_MS = 3500;

/** Short beside the seconds after which a list is stale, so that the label is never far behind. */
const LOOK_MS = 250;

/**
 * A moment by two clocks. The wall clock can be set back, and the steady one may stop while the machine sleeps.
 * @typedef {{wallMs: number, steadyMs: number}} Moment
 * @returns {Moment}
 */
const now = () => ({ wallMs: Date.now(), steadyMs: performance.now() });

/** @param {Moment} moment */
const isOld = ({ wallMs, steadyMs }) => Math.max(Math.abs(Date.now() - wallMs), performance.now() - steadyMs) > LIVE_MS;

export class Liveness {
  #session;
  #id = "";
  #position = 0;
  /** @type {{position: number, at: Moment}[]} Reads that the stream has yet to catch up with. */
  #ahead = [];
  /** When the list last held all that there was, or else when it was asked for. */
  #currentAt = now();
  #proven = false;
  /** @type {{state: string, cause: string} | undefined} */
  #broken;
  #readFailure = "";

  /** The worst of the cluster's problems, for a visitor who may see them. */
  clusterProblem = "";

  /** A read has found that the cluster does not know the subscription. */
  onUnknown = () => {};

  /** @type {(steadyMs: number) => void} The list holds all that there was at this time. */
  onProven = () => {};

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
    const at = now();
    try {
      const { position } = await this.#session.impatientClient().read(id);
      if (id !== this.#id) return;
      // The oldest and the newest are enough, however long the stream stands still.
      this.#ahead = [...this.#ahead.slice(0, 1), { position, at }];
      this.#readFailure = "";
      this.#settle();
    } catch (failure) {
      if (!(failure instanceof NearwatchError)) throw failure;
      if (id !== this.#id) return;
      this.#readFailure = failure.message;
      if (failure.unknownId && this.#position > 0) this.onUnknown();
    }
  }

  /** Nothing has been read for this list yet, or for as long as its tab was hidden. */
  #doubt() {
    this.#ahead = [];
    this.#readFailure = "";
    this.#currentAt = now();
    this.#proven = false;
    this.#show();
    this.refresh();
  }

  #settle() {
    for (const { at } of this.#ahead.filter(({ position }) => position <= this.#position)) {
      this.#currentAt = at;
      this.#proven = true;
      this.onProven(at.steadyMs);
    }
    this.#ahead = this.#ahead.filter(({ position }) => position > this.#position);
    this.#show();
  }

  #show() {
    const isStale = Boolean(this.#id && (this.#broken || isOld(this.#currentAt)));
    byId("matches").classList.toggle("stale", isStale);
    if (isStale) {
      const cause = this.#broken?.cause || this.clusterProblem || this.#readFailure || "the cluster is behind";
      const since = this.#proven ? ` since ${clockTime(this.#currentAt.wallMs)}` : "";
      badge("link", this.#broken?.state ?? "held up", "bad");
      say("stale", `${cause}. The list may lack changes${since}.`);
    } else {
      badge("link", this.#id ? (this.#proven ? "live" : "connecting") : "no pin", this.#proven ? "good" : "");
      say("stale", "");
    }
  }
}
