// One visitor's subscription: the form, the list, and the pin that belongs to them.

import { AlertList } from "./alert-list.js";
import { AreaPen } from "./area.js";
import { byId, distance, figure, inputById, isRepeat, say } from "./dom.js";
import { Liveness } from "./liveness.js";
import { MatchList } from "./match-list.js";
import { NearestMap } from "./nearest-map.js";
import { NearwatchError } from "./nearwatch.js";
import { describe, doubtsAbout, fillForm, inFormsWords, isSameSearch, readForm } from "./search-form.js";
import { Searches } from "./searches.js";
import { Stored } from "./stored.js";

/** @import { Match, Result, Watch } from "./nearwatch.js" */
/** @import { Subscription } from "./search-form.js" */
/** @import { Search } from "./searches.js" */
/** @import { Session } from "./session.js" */
/** @typedef {{lat: number, lon: number}} Pin */

/** A browser has one subscription, which its tabs share and its next visit finds again. */
const STORED_AS = `nearwatch ${new URL(".", location.href).pathname}`;

/** A healthy cluster has long answered by then. */
const PUZZLING_MS = 2000;

const STOP_FAILED = "Stop failed";

/** Long enough to read why, even if the list has stayed live. */
const STOP_FAILED_MS = 4000;

const ENDINGS = {
  unsubscribed: "The subscription was ended elsewhere.",
  expired: "The subscription has expired.",
  lost: "The cluster has lost the subscription.",
  unknown: "This cluster does not know the subscription of your last visit.",
};

export class Nearest {
  #session;
  #list;
  #alerts;
  #pen;
  #stopFailedAt = 0;
  /** @type {{search: Search, watch: Watch, hasFailed?: boolean} | undefined} */
  #current;
  #asked = 0;
  /** The id that Stop is ending, whose end is no surprise. */
  #stopping = "";
  #searches = new Searches(STORED_AS);
  /** @type {Stored<string[]>} The ids that were replaced, until the cluster has ended them. */
  #replaced = new Stored(`${STORED_AS} replaced`);

  /** @type {readonly Match[]} */
  matches = [];
  onMatches = () => {};

  /**
   * @param {Session} session
   * @param {L.Map} map
   * @param {{now(): number}} clock
   */
  constructor(session, map, clock) {
    this.#session = session;
    this.#list = new MatchList(clock);
    this.#alerts = new AlertList(session, `${STORED_AS} alerts`);
    this.#pen = new AreaPen(
      map,
      () => this.map.stopFollowing(),
      () => this.submit(),
    );
    this.map = new NearestMap(map);
    this.liveness = new Liveness(session);
    map.on("click", ({ latlng, originalEvent }) => isRepeat(originalEvent) || this.#pinAt(latlng));
    byId("map").addEventListener("keydown", (event) => {
      if (event.key !== "Enter" || event.target !== event.currentTarget) return;
      event.preventDefault();
      this.#pinAt(map.getCenter());
    });
    byId("ask").addEventListener("submit", (event) => {
      event.preventDefault();
      this.#ask();
    });
    byId("ask").addEventListener("input", () => say("problem", ""));
    byId("within").addEventListener("invalid", () => byId("filters").setAttribute("open", ""));
    byId("drop").addEventListener("input", () => (inputById("alert").checked ||= inputById("drop").value !== ""));
    byId("alert").addEventListener("input", () => (inputById("drop").value = ""));
    this.liveness.onProven = (at) => {
      if (at - this.#stopFailedAt > STOP_FAILED_MS && byId("problem").textContent?.startsWith(STOP_FAILED))
        say("problem", "");
    };
    byId("stop").addEventListener("click", () => this.#stop());
    // A stream that was resumed waits for its position, which another cluster may never reach.
    this.liveness.onUnknown = () => this.#watch(this.#current?.search);
    addEventListener("storage", ({ key }) => {
      if (this.#searches.isKey(key) && this.#searches.all().at(-1)?.id !== this.#current?.search.id) this.resume();
    });
    session.onToken = () => this.resume();
  }

  submit() {
    /** @type {HTMLFormElement} */ (byId("ask")).requestSubmit();
  }

  /** Shows the subscription that this browser has, if any. */
  resume() {
    const older = this.#searches.all();
    const search = older.pop();
    if (search) fillForm(search);
    this.#watch(search);
    for (const id of new Set([...older.map((each) => each.id), ...(this.#replaced.get() ?? [])])) this.#drop(id);
  }

  /**
   * The place stays in the form even if the search is refused, so that the corrected one is for it.
   * @param {L.LatLng} place
   */
  #pinAt(place) {
    if (this.#pen.takes(place)) return;
    const { lat, lng } = place.wrap();
    inputById("pin").value = `${lat.toFixed(5)}, ${lng.toFixed(5)}`;
    this.map.propose({ lat, lon: lng });
    this.submit();
  }

  #ask() {
    let wish;
    try {
      wish = readForm();
    } catch (failure) {
      if (!(failure instanceof SyntaxError)) throw failure;
      return say("problem", `${failure.message}.${this.#unchanged()}`);
    }
    this.#asked++;
    say("problem", "");
    const current = this.#current;
    if (!current || current.search.id === this.#stopping || !isSameSearch(wish, current.search)) {
      this.#subscribe(wish);
    } else if (current.hasFailed) {
      this.#watch(current.search);
    } else {
      byId("ask").ariaBusy = "false";
      this.map.propose(undefined);
    }
  }

  /**
   * The old subscription and its list stay until the new one is stored.
   * @param {Subscription} wish
   */
  async #subscribe(wish) {
    const asked = this.#asked;
    byId("ask").ariaBusy = "true";
    const puzzling = setTimeout(
      () => asked === this.#asked && say("problem", "The cluster has not taken the subscription yet. Still trying."),
      PUZZLING_MS,
    );
    try {
      const { id, position } = await this.#session.client.subscribe(wish);
      if (asked === this.#asked) this.#replace({ ...wish, id, since: position, ...this.#heritageOf(wish) });
      else this.#drop(id);
    } catch (failure) {
      if (asked !== this.#asked) return;
      byId("ask").ariaBusy = "false";
      say("problem", `Watch failed: ${inFormsWords(this.#session.explain(failure))}.${this.#unchanged()}`);
    } finally {
      clearTimeout(puzzling);
    }
  }

  /**
   * A search that differs only in the length of its list carries on the alerts of the last.
   * @param {Subscription} wish
   */
  #heritageOf(wish) {
    const last = this.#current?.search;
    if (!last?.alert || !isSameSearch({ ...wish, k: last.k }, last)) return {};
    return { since: last.since, former: [...(last.former ?? []), last.id] };
  }

  #unchanged() {
    return this.#current ? " The list is unchanged." : "";
  }

  /** The list stays until the cluster has ended its subscription. */
  async #stop() {
    const id = this.#current?.search.id ?? "";
    this.#asked++;
    this.#stopping = id;
    byId("ask").ariaBusy = "false";
    say("problem", "");
    say("stop", "Stopping");
    try {
      await unsubscribe(this.#session.impatientClient(), id);
      this.#forget(id);
    } catch (failure) {
      if (id === this.#stopping) this.#stopping = "";
      this.#stopFailedAt = performance.now();
      if (id === this.#current?.search.id) say("problem", `${STOP_FAILED}: ${this.#session.explain(failure)}.`);
    } finally {
      say("stop", "Stop");
    }
  }

  /** @param {string} id It has ended. */
  #forget(id) {
    this.#searches.remove(id);
    if (this.#current?.search.id === id) this.#watch(undefined);
  }

  /** @param {Search} search */
  #replace(search) {
    const older = new Set([this.#current?.search, ...this.#searches.all()].map((each) => each?.id));
    this.#searches.add(search);
    for (const id of older) if (id) this.#drop(id);
    this.#watch(search);
  }

  /** @param {string} id */
  async #drop(id) {
    const others = () => (this.#replaced.get() ?? []).filter((each) => each !== id);
    this.#replaced.set([...others(), id]);
    this.#searches.remove(id);
    try {
      await unsubscribe(this.#session.client, id);
      this.#replaced.set(others().length > 0 ? others() : undefined);
    } catch (failure) {
      const cause = this.#session.explain(failure);
      say("problem", `An earlier subscription could not be ended: ${cause}. The next visit tries again.`);
    }
  }

  /**
   * Turns the pin, the heading and the list to one search at once.
   * @param {Search | undefined} search
   */
  #watch(search) {
    this.#current?.watch.close();
    this.#current = undefined;
    this.#list.clear();
    this.matches = [];
    this.onMatches();
    this.#alerts.follow(search);
    this.#pen.follow(search?.area);
    this.map.pin(search);
    this.liveness.follow(search?.id);
    say("problem", "");
    say("hint", search ? "" : "Click the map to pin a location.");
    for (const id of ["radius", "position"]) say(id, "–");
    byId("ask").ariaBusy = "false";
    if (!search && document.activeElement === byId("stop")) byId("watch").focus();
    byId("watching").hidden = !search;
    byId("matches").dataset.subscription = search?.id ?? "";
    if (!search) return;
    byId("watched").replaceChildren(...describe(search));
    const watch = this.#session.client.watch(search.id, this.#listener(search), { progressMs: 200 });
    this.#current = { search, watch };
    watch.done.catch((failure) => {
      if (this.#current?.watch !== watch) return;
      this.#current.hasFailed = true;
      this.liveness.stop(this.#session.explain(failure));
    });
  }

  /**
   * @param {Search} search
   * @returns {import("./nearwatch.js").Listener}
   */
  #listener(search) {
    const reach = (/** @type {number} */ position) => {
      say("position", figure(position));
      this.liveness.reach(position);
    };
    return {
      onProgress: reach,
      onResult: (result) => {
        this.#show(result, search);
        reach(result.position);
      },
      onInterruption: (cause) => this.liveness.interrupt(cause.message),
      onEnd: (id, reason) => {
        this.#forget(id);
        if (id !== this.#stopping) say("problem", `${ENDINGS[reason]} Press Watch to start again.`);
      },
    };
  }

  /**
   * @param {Result} result
   * @param {Search} search
   */
  #show({ matches }, search) {
    const { k = 0, within_m, existing, area } = search;
    const farthest = matches.at(k - 1)?.distance_m;
    const radius = farthest ?? within_m;
    const waiting = `Waiting for ${existing ? "more" : "new"} posts: ${matches.length} of ${k} so far.`;
    say("radius", radius === undefined ? (area ? "the area" : "anywhere") : distance(radius));
    say("hint", farthest === undefined ? waiting + (matches.length > 0 ? "" : doubtsAbout(search)) : "");
    this.#list.show(matches, farthest);
    this.map.show(matches, radius);
    this.matches = matches;
    this.onMatches();
  }
}

/**
 * One that the cluster does not know is as good as ended.
 * @param {import("./nearwatch.js").Nearwatch} client
 * @param {string} id
 */
async function unsubscribe(client, id) {
  try {
    await client.unsubscribe(id);
  } catch (failure) {
    if (!(failure instanceof NearwatchError && failure.unknownId)) throw failure;
  }
}
