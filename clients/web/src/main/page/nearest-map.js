// A subscription on the map: its pin, its matches and its radius, which the view follows.

import { outline } from "./area.js";
import { byId } from "./dom.js";
import { mark } from "./maps.js";

/** @import { Polygon } from "./area.js" */
/** @import { Match } from "./nearwatch.js" */
/** @import { Pin } from "./nearest.js" */

/** A radius shrinks often, so the map closes in only once that gains this many zoom levels. */
const SLACK_ZOOMS = 0.75;

/** The share of the circle's width that stays free on each side. */
const MARGIN = 0.15;

const MOVING_KEY = /^(Arrow|[-+=_]$)/;

export class NearestMap {
  #map;
  #pin = L.layerGroup();
  #proposed = L.layerGroup();
  #found = L.layerGroup();
  /** @type {Pin | undefined} */
  #pinned;
  /** @type {L.Polygon | undefined} */
  #area;
  /** @type {{bounds: L.LatLngBounds, isBounded: boolean} | undefined} */
  #extent;
  #following = true;

  /** @param {L.Map} map */
  constructor(map) {
    this.#map = map.addLayer(this.#found).addLayer(this.#proposed).addLayer(this.#pin);
    map.on("dragstart", () => this.stopFollowing()).on("resize", () => this.#fit());
    const early = { capture: true, passive: true };
    map.getContainer().addEventListener("wheel", () => this.stopFollowing(), early);
    map.getContainer().addEventListener("keydown", ({ key }) => MOVING_KEY.test(key) && this.stopFollowing(), early);
    map.getContainer().addEventListener("touchstart", ({ touches }) => touches.length > 1 && this.stopFollowing());
    map.zoomControl.getContainer()?.addEventListener("click", () => this.stopFollowing(), early);
    byId("fit").addEventListener("click", () => this.#follow());
  }

  /** The visitor has chosen a view of their own. */
  stopFollowing() {
    this.#following = false;
    byId("fit").hidden = !this.#pinned;
  }

  /**
   * Marks a pin that has no list yet.
   * @param {Pin | undefined} pin
   */
  propose(pin) {
    this.#proposed.clearLayers();
    if (pin) this.#proposed.addLayer(mark(pin, "proposed", 18, "", 1000));
  }

  /** @param {Pin & {area?: Polygon} | undefined} pin */
  pin(pin) {
    this.#area = pin?.area && outline(pin.area);
    this.#pinned = pin;
    for (const layer of [this.#pin, this.#proposed]) layer.clearLayers();
    if (pin) this.#pin.addLayer(mark(pin, "pin", 18, "", 1000));
    this.#area?.addTo(this.#pin);
    this.show([], undefined);
    this.#follow();
  }

  /**
   * @param {readonly Match[]} matches
   * @param {number | undefined} radius
   */
  show(matches, radius) {
    this.#found.clearLayers();
    this.#extent = undefined;
    const pin = this.#pinned;
    if (!pin) return;
    const bounds = L.latLngBounds([[pin.lat, pin.lon]]);
    if (this.#area) bounds.extend(this.#area.getBounds());
    for (const [i, { lat, lon }] of matches.entries()) {
      const sameSide = lon + 360 * Math.round((pin.lon - lon) / 360);
      mark({ lat, lon: sameSide }, "rank", 22, String(i + 1), 900 - 30 * i).addTo(this.#found);
      bounds.extend([lat, sameSide]);
    }
    if (radius !== undefined) {
      const style = { className: "radius", color: "#d9500b", weight: 2, fillOpacity: 0.07, interactive: false, radius };
      bounds.extend(L.circle([pin.lat, pin.lon], style).addTo(this.#found).getBounds());
    }
    this.#extent = { bounds, isBounded: radius !== undefined || Boolean(this.#area) };
    this.#fit();
  }

  #follow() {
    this.#following = true;
    byId("fit").hidden = true;
    this.#fit();
  }

  /** Until the list is full, the view only widens. Leaflet drops a move that comes during an animation. */
  #fit() {
    if (!this.#following || !this.#extent) return;
    const { bounds, isBounded } = this.#extent;
    const padded = bounds.pad(MARGIN);
    const zoom = this.#map.getZoom();
    const tooWide = isBounded && this.#map.getBoundsZoom(padded) - zoom >= SLACK_ZOOMS;
    if (tooWide || !this.#map.getBounds().contains(bounds)) {
      this.#map.fitBounds(padded, { animate: false, maxZoom: isBounded ? undefined : zoom });
    }
  }
}
