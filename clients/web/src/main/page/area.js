// A search's area: drawn corner by corner, kept in the form, and shown on the map.

import { byId, inputById, say } from "./dom.js";
import { mark } from "./maps.js";

/** @typedef {{type: "Polygon", coordinates: number[][][]}} Polygon Its points are `[lon, lat]`. */

/** An edge is straight in degrees, and so a curve on the map. */
const PIECES_AN_EDGE = 16;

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
  #onChange;

  /**
   * @param {L.Map} map
   * @param {() => void} onBegin
   * @param {() => void} onChange The form has another area, or none.
   */
  constructor(map, onBegin, onChange) {
    this.#onChange = onChange;
    map.addLayer(this.#sketch);
    byId("draw").addEventListener("click", () => {
      if (this.#corners) return this.#finish(this.#corners);
      onBegin();
      this.#draw([]);
    });
    byId("undraw").addEventListener("click", () => (this.#corners ? this.#draw(undefined) : this.#keep("")));
    addEventListener("keydown", ({ key }) => key === "Escape" && this.#draw(undefined));
  }

  /**
   * Says whether it has taken the place for a corner.
   * @param {L.LatLng} place
   */
  takes({ lat, lng }) {
    if (!this.#corners) return false;
    const corner = [Math.max(-180, Math.min(180, lng)), lat].map((degrees) => Number(degrees.toFixed(5)));
    // A double click gives the same corner twice.
    if (String(corner) !== String(this.#corners.at(-1))) this.#draw([...this.#corners, corner]);
    return true;
  }

  /** The form has been filled anew. */
  refresh() {
    this.#draw(this.#corners);
  }

  /** @param {number[][]} corners */
  #finish(corners) {
    const middle = L.latLngBounds(corners.map(([lon, lat]) => [lat, lon])).getCenter();
    inputById("pin").value ||= `${middle.lat.toFixed(5)}, ${middle.lng.toFixed(5)}`;
    this.#keep(JSON.stringify({ type: "Polygon", coordinates: [corners] }));
  }

  /** @param {string} area */
  #keep(area) {
    inputById("area").value = area;
    this.#draw(undefined);
    this.#onChange();
  }

  /** @param {number[][] | undefined} corners */
  #draw(corners) {
    this.#corners = corners;
    const lacking = corners ? 3 - corners.length : 0;
    say("draw", !corners ? "Draw an area" : lacking > 0 ? "Click its corners" : "Use this area");
    inputById("draw").disabled = lacking > 0;
    say("undraw", corners ? "Cancel" : "Remove the area");
    byId("undraw").hidden = !corners && !inputById("area").value;
    if (corners?.length === 0) byId("map").focus();
    this.#sketch.clearLayers();
    for (const [lon, lat] of corners ?? []) this.#sketch.addLayer(mark({ lat, lon }, "corner", 10));
    if (corners?.length)
      outline({ type: "Polygon", coordinates: [corners] })
        .setStyle({ dashArray: "4" })
        .addTo(this.#sketch);
  }
}
