// The panel that shows the cluster at work.

import { badge, byId, clockTime, element, figure, say } from "./dom.js";
import { showMatchers } from "./matchers.js";
import { NearwatchError } from "./nearwatch.js";
import { Rates } from "./rates.js";

/** @import { Liveness } from "./liveness.js" */
/** @import { Group, Partition } from "./partition.js" */
/** @import { NodeFigures } from "./rates.js" */
/** @import { Session } from "./session.js" */
/** @typedef {{position: number, time?: string, action: string, reason: string}} PlanEvent */

/** Enough to follow one repair or surge, without making the page long. */
const SHOWN_EVENTS = 12;

/** The cluster lists causes first, so the first few are the ones to read. */
const SHOWN_PROBLEMS = 3;

/** Each node adds over a kilobyte to the answer, so a large cluster is asked less often. */
const PAUSE_MS_A_NODE = 5;

const PAUSED = "the planner is paused";

export class ClusterPanel {
  #rates = new Rates();
  #session;
  #partition;
  #liveness;
  /** @type {{groups: Group[]}} */
  #plan = { groups: [] };
  #planMark = "";
  pauseMs = 1000;
  position = 0;

  /**
   * @param {Session} session
   * @param {Partition} partition
   * @param {Liveness} liveness
   */
  constructor(session, partition, liveness) {
    this.#liveness = liveness;
    this.#session = session;
    this.#partition = partition;
  }

  async refresh() {
    if (this.#session.isAskingForToken()) return;
    const client = this.#session.impatientClient();
    let forbidden = false;
    let failed = false;
    try {
      const cluster = await client.call("GET", "/v1/cluster");
      this.#rates.add(cluster.nodes);
      this.position = cluster.position;
      this.pauseMs = Math.max(1000, PAUSE_MS_A_NODE * cluster.nodes.length);
      this.#liveness.clusterProblem = cluster.problems[0] ?? "";
      // A large cluster's plan is large, so it is fetched only when it has changed.
      const mark = JSON.stringify([cluster.groups, cluster.moves, cluster.events]);
      if (mark !== this.#planMark) {
        this.#plan = await client.call("GET", "/v1/plan");
        this.#planMark = mark;
        say("moves", `${figure(cluster.moves)} moves in all`);
        showEvents(cluster.events);
      }
      badge("health", cluster.healthy ? "healthy" : "not healthy", cluster.healthy ? "good" : "bad");
      showProblems(cluster.problems);
      say("cluster-warning", [...(cluster.paused ? [PAUSED] : []), ...cluster.warnings].join("\n"));
      this.#showFigures(cluster.nodes, cluster.groups);
      this.#showLoads(cluster.nodes);
    } catch (failure) {
      forbidden = failure instanceof NearwatchError && failure.status === 403;
      failed = true;
      this.#liveness.clusterProblem = "";
      badge("health", "unknown");
      showProblems([this.#session.explain(failure)]);
    }
    byId("cluster").classList.toggle("stale", failed);
    byId("other-token").hidden = !forbidden;
    byId("cluster").style.visibility = forbidden ? "hidden" : "";
  }

  /**
   * @param {NodeFigures[]} nodes
   * @param {number} groups
   */
  #showFigures(nodes, groups) {
    /** @type {(role: string, total: string) => number[]} */
    const rates = (role, total) =>
      nodes.filter((node) => node.role === role).map(({ name }) => this.#rates.of(name, total));
    const posts = sum(rates("router", "posts_routed_total"));
    const matchers = nodes.filter((node) => node.role === "matcher");
    const live = matchers.filter(({ up }) => up);
    const perCopy = sum(live.map((node) => node.subscriptions)) / sum(live.map((node) => node.copies));
    // Nodes report at different moments, and a new copy hears old posts, so the ratio can overshoot.
    const fanOut = posts > 0 ? Math.min(sum(rates("matcher", "posts_received")) / posts, matchers.length) : NaN;
    const freshness =
      sum(rates("gateway", "freshness_seconds_total")) / sum(rates("gateway", "freshness_samples_total"));
    say("post-rate", figure(posts));
    say("subscriptions", `≈ ${figure(perCopy * groups)}`);
    say("fan-out", figure(fanOut, 1, ` of ${matchers.length}`));
    say("freshness", figure(1000 * freshness, 0, " ms"));
  }

  /** @param {NodeFigures[]} nodes */
  #showLoads(nodes) {
    const matchers = nodes
      .filter((node) => node.role === "matcher")
      // What the planner goes by and gives in its reasons, and what `status` shows first.
      .map(({ name, up, copies, expected_load }) => ({ name, up, copies, cores: up ? expected_load : Number.NaN }));
    const known = matchers.map(({ cores }) => cores).filter(Number.isFinite);
    const mean = sum(known) / known.length;
    showMatchers(matchers, mean);
    const loads = matchers.filter(({ up }) => up).map(({ name, cores }) => /** @type {const} */ ([name, cores / mean]));
    this.#partition.show(this.#plan.groups, new Map(loads));
  }
}

/** @param {string[]} problems with the causes first */
function showProblems(problems) {
  const more = problems.slice(SHOWN_PROBLEMS);
  say("cluster-problem", problems.slice(0, SHOWN_PROBLEMS).join("\n"));
  say("more-count", `and ${more.length} more`);
  say("more-list", more.join("\n"));
  byId("more-problems").hidden = more.length === 0;
}

/** @param {PlanEvent[]} events */
function showEvents(events) {
  const rows = events.slice(-SHOWN_EVENTS).map(({ position, time, action, reason }) => {
    const when = element("time", "", time ? clockTime(time) : `position ${figure(position)}`);
    return element("li", "", when, action, element("small", "", reason));
  });
  byId("events").replaceChildren(...rows.reverse());
}

/**
 * Of the values that are known, or NaN if none is.
 * @param {number[]} values
 */
function sum(values) {
  const known = values.filter(Number.isFinite);
  return known.length > 0 ? known.reduce((a, b) => a + b) : Number.NaN;
}
