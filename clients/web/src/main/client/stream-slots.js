/** A browser opens six connections to a host. Two more serve the watches that take turns, and the last serves calls. */
export const DEFAULT_STREAMS = "document" in globalThis || "WorkerGlobalScope" in globalThis ? 3 : Infinity;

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
 * @param {string} url
 * @param {boolean} mayBeSlow Such turns keep to one lane, so that the other always moves.
 * @param {AbortSignal} signal Ends the wait.
 * @returns {Promise<() => void>}
 */
export function takeTurn(url, mayBeSlow, signal) {
  return new Promise((resolve, reject) => {
    const waiting = new AbortController();
    signal.addEventListener("abort", () => {
      waiting.abort();
      reject(signal.reason);
    });
    const hold = () => {
      if (waiting.signal.aborted) return;
      waiting.abort();
      return new Promise((free) => resolve(() => free(undefined)));
    };
    for (const lane of mayBeSlow ? [1] : [0, 1]) {
      const name = `nearwatch ${new URL(url).origin} lane ${lane}`;
      const inThisTab = () => waiting.signal.aborted || queues.set(name, Promise.resolve(queues.get(name)).then(hold));
      if (!globalThis.navigator?.locks?.request(name, { signal: waiting.signal }, hold).catch(inThisTab)) inThisTab();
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
