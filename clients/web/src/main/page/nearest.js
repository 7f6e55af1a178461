// One visitor's subscription: the form, the list, and the pin that belongs to them.

import { byId, distance, element, figure, inputById, say } from "./dom.js";
import { Liveness } from "./liveness.js";
import { NearestMap } from "./nearest-map.js";
import { NearwatchError } from "./nearwatch.js";
import { Searches } from "./searches.js";
import { Stored } from "./stored.js";

/** @import { Match, Result, Watch } from "./nearwatch.js" */
/** @import { Search } from "./searches.js" */
/** @import { Session } from "./session.js" */
/** @typedef {{lat: number, lon: number}} Pin */

/** A browser has one subscription, which its tabs share and its next visit finds again. */
const STORED_AS = `nearwatch ${new URL(".", location.href).pathname}`;

/** A comma between digits belongs to a number, as in "2,5 Zimmer". */
const BETWEEN_KEYWORDS = /[;，、；،]|(?<!\d),|,(?!\d)/;

/** A healthy cluster has long answered by then. */
const PUZZLING_MS = 2000;

const ENDINGS = {
  unsubscribed: "The subscription was ended elsewhere.",
  lost: "The cluster has lost the subscription.",
  unknown: "This cluster does not know the subscription of your last visit.",
};

export class Nearest {
  #session;
  /** @type {Map<string, HTMLElement>} */
  #rows = new Map();
  /** @type {{search: Search, watch: Watch} | undefined} */
  #current;
  #asked = 0;
  /** The id that Stop is ending, whose end is no surprise. */
  #stopping = "";
  #searches = new Searches(STORED_AS);
  /** @type {Stored<string[]>} The ids that were replaced, until the cluster has ended them. */
  #replaced = new Stored(`${STORED_AS} replaced`);

  /**
   * @param {Session} session
   * @param {L.Map} map
   */
  constructor(session, map) {
    this.#session = session;
    this.map = new NearestMap(map);
    this.liveness = new Liveness(session);
    map.on("click", ({ latlng }) => {
      const { lat, lng } = latlng.wrap();
      inputById("pin").value = `${lat.toFixed(5)}, ${lng.toFixed(5)}`;
      this.map.propose({ lat, lon: lng });
      if (!this.submit()) this.#keepPin();
    });
    byId("ask").addEventListener("submit", (event) => {
      event.preventDefault();
      this.#ask();
    });
    byId("ask").addEventListener("input", () => say("problem", ""));
    byId("stop").addEventListener("click", () => this.#stop());
    // A stream that was resumed waits for its position, which another cluster may never reach.
    this.liveness.onUnknown = () => this.#watch(this.#current?.search);
    addEventListener("storage", ({ key }) => {
      if (this.#searches.isKey(key) && this.#searches.all().at(-1)?.id !== this.#current?.search.id) this.resume();
    });
    session.onToken = () => this.resume();
  }

  /** Tells whether the form was filled in. */
  submit() {
    const form = /** @type {HTMLFormElement} */ (byId("ask"));
    form.requestSubmit();
    return form.checkValidity();
  }

  /** Shows the subscription that this browser has, if any. */
  resume() {
    const older = this.#searches.all();
    const search = older.pop();
    if (search) {
      inputById("keywords").value = search.keywords.join(", ");
      inputById("k").valueAsNumber = search.k;
    }
    this.#watch(search);
    for (const id of new Set([...older.map((each) => each.id), ...(this.#replaced.get() ?? [])])) this.#drop(id);
  }

  /** The old subscription and its list stay until the new one is stored. */
  async #ask() {
    const pin = inputById("pin").value.match(/^\s*([-+]?\d+(?:\.\d+)?)\s*[,; ]\s*([-+]?\d+(?:\.\d+)?)\s*$/);
    if (!pin) {
      say("problem", "Click the map, or type a latitude and a longitude such as 52.52, 13.405.");
      return;
    }
    const keywords = inputById("keywords")
      .value.split(BETWEEN_KEYWORDS)
      .map((word) => word.trim())
      .filter(Boolean);
    const wish = { lat: Number(pin[1]), lon: Number(pin[2]), keywords, k: inputById("k").valueAsNumber };
    const asked = ++this.#asked;
    say("problem", "");
    byId("ask").ariaBusy = "true";
    const puzzling = setTimeout(
      () => asked === this.#asked && say("problem", "The cluster has not taken the subscription yet. Still trying."),
      PUZZLING_MS,
    );
    try {
      const { id } = await this.#session.client.subscribe(wish);
      if (asked === this.#asked) this.#replace({ ...wish, id });
      else this.#drop(id);
    } catch (failure) {
      if (asked !== this.#asked) return;
      byId("ask").ariaBusy = "false";
      const unchanged = this.#current ? " The list is unchanged." : "";
      say("problem", `Watch failed: ${this.#session.explain(failure)}.${unchanged}`);
      this.#keepPin();
    } finally {
      clearTimeout(puzzling);
    }
  }

  /** The list stays until the cluster has ended its subscription. */
  async #stop() {
    const id = this.#current?.search.id ?? "";
    this.#asked++;
    this.#stopping = id;
    byId("ask").ariaBusy = "false";
    try {
      await unsubscribe(this.#session.impatientClient(), id);
      this.#forget(id);
    } catch (failure) {
      if (id === this.#current?.search.id) say("problem", `Stop failed: ${this.#session.explain(failure)}.`);
    }
  }

  /** @param {string} id It has ended. */
  #forget(id) {
    this.#searches.remove(id);
    if (this.#current?.search.id === id) this.#watch(undefined);
  }

  /** After a click that came to nothing, the pin goes back to where the list has it. */
  #keepPin() {
    if (!this.#current) return;
    this.map.propose(undefined);
    inputById("pin").value = placeText(this.#current.search);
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
    this.#list([]);
    this.map.pin(search);
    this.liveness.follow(search?.id);
    say("problem", "");
    say("hint", search ? "" : "Click the map to pin a location. Only posts made after that count.");
    for (const id of ["radius", "position"]) say(id, "–");
    byId("ask").ariaBusy = "false";
    byId("watching").hidden = !search;
    byId("matches").dataset.subscription = search?.id ?? "";
    if (!search) return;
    inputById("pin").value = placeText(search);
    const chips = search.keywords.flatMap((word, i) => [i > 0 ? " or " : "", element("bdi", "chip", word)]);
    byId("watched").replaceChildren(...chips, ` near ${placeText(search)}`);
    const watch = this.#session.client.watch(search.id, this.#listener(search), { progressMs: 200 });
    this.#current = { search, watch };
    watch.done.catch((failure) => this.#current?.watch === watch && this.liveness.stop(this.#session.explain(failure)));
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
        this.#show(result, search.k);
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
   * @param {number} k
   */
  #show({ matches }, k) {
    const radius = matches.length === k ? matches[k - 1].distance_m : undefined;
    say("radius", radius === undefined ? "anywhere" : distance(radius));
    say("hint", radius === undefined ? `Waiting for posts: ${matches.length} of ${k} so far.` : "");
    this.#list(matches);
    this.map.show(matches, radius);
  }

  /**
   * Rows that stay are left in place, so that only a new one flashes. They never change their order.
   * @param {readonly Match[]} matches
   */
  #list(matches) {
    // A lost history may have had another post at the same position.
    const keyOf = (/** @type {Match} */ { position, id, text, distance_m }) => [position, id, text, distance_m].join();
    const rows = new Map(matches.map((match) => [keyOf(match), this.#rows.get(keyOf(match)) ?? row(match)]));
    for (const [key, old] of this.#rows) if (!rows.has(key)) old.remove();
    const list = byId("matches");
    for (const [i, each] of [...rows.values()].entries()) {
      each.children[0].textContent = String(i + 1);
      if (list.children[i] !== each) list.insertBefore(each, list.children[i] ?? null);
    }
    this.#rows = rows;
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
    if (!(failure instanceof NearwatchError && failure.status === 404)) throw failure;
  }
}

/** @param {Match} match */
function row(match) {
  return element(
    "li",
    "",
    element("span", "rank"),
    element("span", "text", match.text || match.keywords.join(", ")),
    element("span", "distance", distance(match.distance_m)),
  );
}

/** @param {Pin} place */
function placeText({ lat, lon }) {
  return [lat, lon].map((degrees) => degrees.toLocaleString("en", { maximumFractionDigits: 7 })).join(", ");
}
