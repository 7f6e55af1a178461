// The time of day by the gateway, since posts expire by the cluster's clocks and a browser's may be far off.

/** The header is cut to whole seconds. */
const HALF_SECOND_MS = 500;

export class GatewayClock {
  #lessSteadyMs = Date.now() - performance.now();

  /** The steady clock may stop while the machine sleeps. */
  pauseMs = 10_000;

  now() {
    return performance.now() + this.#lessSteadyMs;
  }

  async refresh() {
    const askedAt = performance.now();
    const request = { method: "HEAD", signal: AbortSignal.timeout(2000) };
    const answer = await fetch("healthz", { ...request, cache: "no-store" }).catch(() => undefined);
    const date = Date.parse(answer?.headers.get("date") ?? "");
    if (!Number.isNaN(date)) this.#lessSteadyMs = date + HALF_SECOND_MS - (askedAt + performance.now()) / 2;
  }
}
