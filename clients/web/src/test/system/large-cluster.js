/** Makes a page's gateway seem to lead a cluster of so many matchers, of which the last two are down. */
export async function pretendLarge(page, count) {
  const name = (i) => `matcher-${1 + (i % count)}`;
  const side = Math.ceil(Math.sqrt(8 * count));
  const groups = Array.from({ length: side * side }, (_, id) => {
    const [south, west] = [36 + (20 * Math.floor(id / side)) / side, -8 + (36 * (id % side)) / side];
    const area = { south, west, north: south + 20 / side, east: west + 36 / side };
    return { id, lane: 0, area, keyword_splits: 0, hash_splits: 0, holders: [name(id), name(7 * id + 3)] };
  });
  await page.route("**/v1/plan", (route) => route.fulfill({ json: { groups } }));
  await page.route("**/v1/cluster", async (route) => {
    const real = await (await route.fetch()).json();
    const seconds = performance.now() / 1000;
    const matchers = Array.from({ length: count }, (_, i) => ({
      name: name(i),
      role: "matcher",
      up: i < count - 2,
      copies: 16,
      subscriptions: 80_000,
      uptime_seconds: seconds,
      posts_received: 4 * seconds,
      expected_load: i === 41 ? 0.6 : 0.3 + (((i * 37) % 100) / 100) * 0.2,
    }));
    const nodes = [...real.nodes.filter(({ role }) => role !== "matcher"), ...matchers];
    const problems = [`${name(count - 2)} and ${name(count - 1)} are down`];
    await route.fulfill({ json: { ...real, nodes, groups: groups.length, healthy: false, problems } });
  });
}
