// Puts the page together.

import { ClusterPanel } from "./cluster.js";
import { Demo } from "./demo.js";
import { GatewayClock } from "./gateway-clock.js";
import { outlineMap } from "./maps.js";
import { Nearest } from "./nearest.js";
import { NearwatchError } from "./nearwatch.js";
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
const clock = new GatewayClock();
const nearest = new Nearest(session, map, clock);
const partition = new Partition();
const cluster = new ClusterPanel(session, partition, nearest.liveness);
keepFresh(clock);
keepFresh(cluster);
keepFresh(nearest.liveness);

let knowsOfDemo = await lookForDemo();
nearest.resume();
while (!knowsOfDemo) {
  await new Promise((resolve) => setTimeout(resolve, 2000));
  knowsOfDemo = await lookForDemo();
}

/** Says whether the answer was final. */
async function lookForDemo() {
  try {
    const demo = new Demo(await session.impatientClient().call("GET", "/demo"), session, map, nearest, cluster);
    partition.frame(demo.bounds);
    keepFresh(demo);
    return true;
  } catch (failure) {
    if (!(failure instanceof NearwatchError)) throw failure;
    return !failure.passing;
  }
}

/** @param {{refresh(): Promise<unknown>, pauseMs?: number}} part */
async function keepFresh(part) {
  for (;;) {
    if (!document.hidden) await part.refresh();
    await new Promise((resolve) => setTimeout(resolve, part.pauseMs ?? 1000));
  }
}
