// A search's area: drawn corner by corner, kept in the form, and shown on the map.

import { byId, inputById, isRepeat, say } from "./dom.js";
import { mark } from "./maps.js";

/** @typedef {{type: "Polygon", coordinates: number[][][]}} Polygon Its points are `[lon, lat]`. */

/** An edge is straight in degrees, and so a curve on the map. */
const PIECES_AN_EDGE = 16;

/** A click so near the first corner closes the shape. */
const CLOSING_PIXELS = 8;

const STYLE = { className: "area", color: "#16324f", weight: 2, fillOpacity: 0.05, interactive: false };

/** @param {Polygon} area */
export function outline({ coordinates: [ring] }) {
  const points = ring.flatMap(([lon, lat], i) => {
    const [toLon, toLat] = ring[(i + 1) % ring.length];
    return Array.from({ length: PIECES_AN_EDGE }, (_, piece) => {
      const share = piece / PIECES_AN_EDGE;
      return L.latLng(lat + share * (toLat - lat), lon + share * (toLon - lon));
    });
  });
  return L.polygon(points, { ...STYLE, fillRule: "evenodd" });
}

export class AreaPen {
  /** @type {number[][] | undefined} While it draws. */
  #corners;
  #sketch = L.layerGroup();
  /** The area of the search that is shown, as the form would have it. */
  #inForce = "";
  #map;
  #onChange;

  /**
   * @param {L.Map} map
   * @param {() => void} onBegin
   * @param {() => void} onChange The form has another area, or none.
   */
  constructor(map, onBegin, onChange) {
    this.#onChange = onChange;
    this.#map = map.addLayer(this.#sketch);
    byId("draw").addEventListener("click", (click) => {
      if (isRepeat(click)) return;
      if (this.#corners) return this.#finish(this.#corners);
      onBegin();
      this.#draw([]);
    });
    byId("undraw").addEventListener("click", (click) => {
      if (isRepeat(click)) return;
      if (this.#corners) this.#draw(undefined);
      else this.#keep("");
    });
    addEventListener("keydown", ({ key }) => key === "Escape" && this.#draw(undefined));
  }

  /**
   * Says whether it has taken the place for a corner.
   * @param {L.LatLng} place
   */
  takes({ lat, lng }) {
    if (!this.#corners) return false;
    const corner = [Math.max(-180, Math.min(180, lng)), lat].map((degrees) => Number(degrees.toFixed(5)));
    const pixel = (/** @type {number[]} */ [x, y]) => this.#map.latLngToContainerPoint([y, x]);
    if (enclose(this.#corners) && pixel(corner).distanceTo(pixel(this.#corners[0])) <= CLOSING_PIXELS) {
      this.#finish(this.#corners);
    } else if (String(corner) !== String(this.#corners.at(-1))) {
      this.#draw([...this.#corners, corner]);
    }
    return true;
  }

  /** @param {Polygon | undefined} area That of the search which is now shown. */
  follow(area) {
    this.#inForce = area ? JSON.stringify(area) : "";
    this.#draw(this.#corners);
  }

  /** @param {number[][]} corners */
  #finish(corners) {
    const pin = inputById("pin");
    const old = inputById("area").value || this.#inForce;
    const wasAutomatic =
      old && String(pin.value.split(",").map(Number)) === String(middleOf(JSON.parse(old).coordinates[0]));
    if (!pin.value || wasAutomatic) pin.value = middleOf(corners).join(", ");
    this.#keep(JSON.stringify({ type: "Polygon", coordinates: [corners] }));
  }

  /** @param {string} area */
  #keep(area) {
    inputById("area").value = area;
    this.#draw(undefined);
    this.#onChange();
  }

  /**
   * An area that the next search would have is sketched, unless the present one shows it.
   * @param {number[][] | undefined} corners
   */
  #draw(corners) {
    this.#corners = corners;
    const inForm = inputById("area").value;
    const isLacking = corners !== undefined && !enclose(corners);
    say("draw", !corners ? "Draw an area" : isLacking ? "Click its corners" : "Use this area");
    inputById("draw").disabled = isLacking;
    say("undraw", corners ? "Cancel" : "Remove the area");
    byId("undraw").hidden = !corners && !inForm && !this.#inForce;
    if (corners?.length === 0) byId("map").focus();
    this.#sketch.clearLayers();
    for (const [lon, lat] of corners ?? []) this.#sketch.addLayer(mark({ lat, lon }, "corner", 10));
    const ring = corners ?? (inForm && inForm !== this.#inForce ? JSON.parse(inForm).coordinates[0] : []);
    if (ring.length > 0)
      outline({ type: "Polygon", coordinates: [ring] })
        .setStyle({ dashArray: "4" })
        .addTo(this.#sketch);
  }
}

/**
 * As `[lat, lon]`. It is the pin of a visitor who has set none.
 * @param {number[][]} corners
 */
function middleOf(corners) {
  const { lat, lng } = L.latLngBounds(corners.map(([lon, lat]) => [lat, lon])).getCenter();
  return [lat, lng].map((degrees) => Number(degrees.toFixed(5)));
}

/**
 * Whether they are not all in one line.
 * @param {number[][]} corners
 */
function enclose([first, second, ...others]) {
  return others.some(([x, y]) => (second[0] - first[0]) * (y - first[1]) !== (second[1] - first[1]) * (x - first[0]));
}
