// Puts the page together.

import { ClusterPanel } from "./cluster.js";
import { Demo } from "./demo.js";
import { outlineMap } from "./maps.js";
import { Nearest } from "./nearest.js";
import { Partition } from "./partition.js";
import { Session } from "./session.js";

const session = new Session();
const map = outlineMap("map", {
  doubleClickZoom: false,
  maxBounds: [
    [-85, -200],
    [85, 200],
  ],
});
map.attributionControl.setPrefix("Leaflet").addAttribution("Natural Earth");
L.control.scale({ imperial: false }).addTo(map);
const nearest = new Nearest(session, map);
const partition = new Partition();
const cluster = new ClusterPanel(session, partition, nearest.liveness);
keepFresh(cluster);
keepFresh(nearest.liveness);

const demoState = await session
  .impatientClient()
  .call("GET", "/demo")
  .catch(() => undefined);
if (demoState) {
  const demo = new Demo(demoState, session, map, nearest, cluster);
  partition.frame(demo.bounds);
  keepFresh(demo);
}
nearest.resume();

/** @param {{refresh(): Promise<unknown>, pauseMs?: number}} part */
async function keepFresh(part) {
  for (;;) {
    if (!document.hidden) await part.refresh();
    await new Promise((resolve) => setTimeout(resolve, part.pauseMs ?? 1000));
  }
}
