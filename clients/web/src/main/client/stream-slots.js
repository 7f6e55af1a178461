/** A browser opens six connections to a host. Two more serve the watches that take turns, and the last serves calls. */
export const DEFAULT_STREAMS = "document" in globalThis || "WorkerGlobalScope" in globalThis ? 3 : Infinity;

/** How long a turn waits for lanes that other tabs hold. With the pause between turns, results are still within 2 s. */
const OTHER_TABS_MS = 1000;

/**
 * The lanes that this tab holds.
 * @type {Set<string>}
 */
const heldHere = new Set();

/**
 * The same as `taken`, for the end of each lane's queue.
 * @type {Map<string, Promise<unknown>>}
 */
const queues = new Map();

/**
 * Stands in for the browser's locks, which all tabs share, but which a page that came by plain HTTP lacks.
 * @type {Set<string>}
 */
const taken = new Set();

/**
 * Asks to keep a stream open to a gateway. It gives the function that frees the slot, or nothing if none is free.
 * @param {string} url
 * @param {number} slots
 * @returns {Promise<(() => void) | undefined>}
 */
export async function takeSlot(url, slots) {
  if (slots === Infinity) return () => {};
  for (let slot = 0; slot < slots; slot++) {
    const free = await tryLock(`nearwatch ${new URL(url).origin} ${slot}`);
    if (free) return free;
  }
  return undefined;
}

/**
 * Waits for a turn at a gateway, in whichever lane is free first, and gives the function that ends it.
 *
 * A tab that shows a dialog, or is frozen, keeps its locks. So while other tabs hold the lanes, this one has a spare.
 * @param {string} url
 * @param {boolean} mayBeSlow Such turns keep to one lane, so that the other always moves.
 * @param {AbortSignal} signal Ends the wait.
 * @returns {Promise<() => void>}
 */
export function takeTurn(url, mayBeSlow, signal) {
  return new Promise((resolve, reject) => {
    const [first, second, spare] = [0, 1, "spare"].map((lane) => `nearwatch ${new URL(url).origin} lane ${lane}`);
    const waiting = new AbortController();
    signal.addEventListener("abort", () => {
      waiting.abort();
      reject(signal.reason);
    });
    /** @param {string} lane */
    const hold = async (lane) => {
      if (waiting.signal.aborted) return;
      waiting.abort();
      heldHere.add(lane);
      await new Promise((free) => resolve(() => free(undefined)));
      heldHere.delete(lane);
    };
    /** @param {string} lane */
    const inThisTab = (lane) =>
      waiting.signal.aborted ||
      queues.set(
        lane,
        Promise.resolve(queues.get(lane)).then(() => hold(lane)),
      );
    const timer = setInterval(() => heldHere.has(first) || heldHere.has(second) || inThisTab(spare), OTHER_TABS_MS);
    waiting.signal.addEventListener("abort", () => clearInterval(timer));
    for (const lane of mayBeSlow ? [second] : [first, second]) {
      const asked = globalThis.navigator?.locks?.request(lane, { signal: waiting.signal }, () => hold(lane));
      if (!asked?.catch(() => inThisTab(lane))) inThisTab(lane);
    }
  });
}

/**
 * @param {string} name
 * @returns {Promise<(() => void) | undefined>}
 */
function tryLock(name) {
  return new Promise((resolve) => {
    const inThisTab = () => resolve(taken.has(name) ? undefined : taken.add(name) && (() => taken.delete(name)));
    /** @param {Lock | null} lock */
    const hold = (lock) => (lock ? new Promise((free) => resolve(() => free(undefined))) : resolve(undefined));
    // A browser that blocks storage refuses its locks too.
    const asked = globalThis.navigator?.locks?.request(name, { ifAvailable: true }, hold).catch(inThisTab);
    if (!asked) inThisTab();
  });
}
