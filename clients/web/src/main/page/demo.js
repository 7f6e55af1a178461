// What `nearwatch demo` adds to the page: buttons, names of cities, and words worth trying.

import { byId, element, figure, inputById, say } from "./dom.js";
import { mark } from "./maps.js";

/** @import { ClusterPanel } from "./cluster.js" */
/** @import { Nearest } from "./nearest.js" */
/** @import { Session } from "./session.js" */
/** @typedef {{name: string, lat: number, lon: number}} City */
/** @typedef {{cities: City[], words: string[], hotspot: City, stadium?: City, fans: number, killed?: string}} State */

/** About a second of the demo's posts. */
const SHOWN_RECORDS = 400;

/** Long enough to read why a button failed. */
const PROBLEM_MS = 8000;

export class Demo {
  #session;
  #cluster;
  #posts = L.layerGroup();
  #dot = { renderer: L.canvas(), radius: 2, stroke: false, fillColor: "#b86e00", fillOpacity: 0.5, interactive: false };
  #clearing = 0;
  #glowing = "";
  #glows = L.layerGroup();
  #buttons = [...byId("demo").querySelectorAll("button")].filter(({ dataset }) => dataset.press);

  /**
   * @param {State} state
   * @param {Session} session
   * @param {L.Map} map
   * @param {Nearest} nearest
   * @param {ClusterPanel} cluster
   */
  constructor(state, session, map, nearest, cluster) {
    this.#cluster = cluster;
    this.#session = session;
    this.bounds = L.latLngBounds(state.cities.map(({ lat, lon }) => [lat, lon])).pad(0.08);
    if (byId("watching").hidden) {
      map.fitBounds(this.bounds, { animate: false });
      inputById("keywords").value ||= state.words[0];
      inputById("existing").checked = true;
    }
    map.addLayer(this.#posts).addLayer(this.#glows);
    const cities = state.cities.map((city) => mark(city, "city", 16, city.name).addTo(map));
    map.on("zoomend viewreset", () => thinOut(cities));
    thinOut(cities);
    const takeDown = inputById("take-down");
    nearest.onMatches = () =>
      Object.assign(takeDown, { disabled: !nearest.matches[0], value: nearest.matches[0]?.id ?? "" });
    nearest.onMatches();
    takeDown.addEventListener("click", () => this.#press(`/demo/take-down/${encodeURIComponent(takeDown.value)}`));
    // One press acts once. By a double click's second half, or a held key's repeat, the next listing is the nearest.
    byId("demo").addEventListener("click", (event) => event.detail > 1 && event.stopPropagation(), { capture: true });
    byId("demo").addEventListener(
      "keydown",
      (event) => event.repeat && event.key === "Enter" && event.preventDefault(),
    );
    for (const word of state.words) {
      const chip = byId("suggestions").appendChild(element("button", "", word));
      chip.addEventListener("click", () => {
        inputById("keywords").value = word;
        nearest.submit();
      });
    }
    for (const button of this.#buttons) {
      button.addEventListener("click", () => {
        // The city may be anywhere, and the visitor may be looking at one street.
        if (button.dataset.press !== "kill") {
          nearest.map.stopFollowing();
          // Leaflet learns of a new size only in the next frame, and ignores a zoom while another is animated.
          map.invalidateSize().fitBounds(this.bounds, { animate: false });
        }
        this.#press(`/demo/${button.dataset.press}`);
      });
    }
    this.#show(state);
    byId("demo").hidden = false;
  }

  /** If the demo has ended, the cluster's panel says so. */
  async refresh() {
    try {
      this.#show(await this.#session.impatientClient().call("GET", "/demo"));
      await this.#showPosts();
    } catch {
      this.#posts.clearLayers();
    }
  }

  /** The newest posts, of any words, as dots. They show where the traffic is. */
  async #showPosts() {
    const after = Math.max(0, this.#cluster.position - SHOWN_RECORDS);
    const lines = (await (await fetch(`v1/feed?after=${after}&limit=${SHOWN_RECORDS}`)).text()).split("\n");
    const records = lines.filter(Boolean).map((line) => JSON.parse(line));
    this.#posts.clearLayers();
    for (const { op, lat, lon } of records) {
      if (op === "post") this.#posts.addLayer(L.circleMarker([lat, lon], this.#dot));
    }
  }

  /** @param {string} path */
  async #press(path) {
    clearTimeout(this.#clearing);
    say("demo-problem", "");
    try {
      this.#show(await this.#session.impatientClient().call("POST", path));
    } catch (failure) {
      say("demo-problem", this.#session.explain(failure));
      this.#clearing = setTimeout(() => say("demo-problem", ""), PROBLEM_MS);
    }
  }

  /** @param {State} state */
  #show({ hotspot, stadium, fans, killed }) {
    /** @type {Record<string, [busy: boolean, note: string]>} */
    const states = {
      surge: [Boolean(stadium), `${figure(fans)} fans ${stadium ? `are in ${stadium.name}` : "in one stadium"}`],
      hotspot: [false, `now in ${hotspot.name}`],
      kill: [Boolean(killed), killed ? `${killed} is dead` : "it comes back later"],
    };
    for (const button of this.#buttons) {
      const [busy, note] = states[String(button.dataset.press)];
      button.disabled = busy;
      if (button.children[0].textContent !== note) button.children[0].textContent = note;
    }
    const glowing = `${hotspot.name} ${stadium?.name}`;
    if (glowing === this.#glowing) return;
    this.#glowing = glowing;
    this.#glows.clearLayers().addLayer(mark(hotspot, "hotspot", 90, "hotspot", -500));
    if (stadium) this.#glows.addLayer(mark(stadium, "stadium", 70, "surge", -500));
  }
}

/**
 * Hides each name that would overlap an earlier one.
 * @param {L.Marker[]} cities
 */
function thinOut(cities) {
  /** @type {DOMRect[]} */
  const taken = [];
  for (const marker of cities.flatMap((city) => city.getElement() ?? [])) {
    const box = marker.children[0].getBoundingClientRect();
    const overlaps = taken.some(
      (it) => box.left < it.right && it.left < box.right && box.top < it.bottom && it.top < box.bottom,
    );
    marker.classList.toggle("crowded", overlaps);
    if (!overlaps) taken.push(box);
  }
}
