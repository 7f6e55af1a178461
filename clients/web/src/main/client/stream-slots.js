/** A browser opens six connections to a host. Two more serve the watches that take turns, and the last serves calls. */
export const DEFAULT_STREAMS = "document" in globalThis || "WorkerGlobalScope" in globalThis ? 3 : Infinity;

const TURN_LANES = 2;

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
 * Waits for a turn at a gateway, and gives the function that ends it.
 * @param {string} url
 * @returns {Promise<() => void>}
 */
export function takeTurn(url) {
  const name = `nearwatch ${new URL(url).origin} lane ${Math.floor(Math.random() * TURN_LANES)}`;
  return new Promise((resolve) => {
    const hold = () => new Promise((free) => resolve(() => free(undefined)));
    const inThisTab = () => queues.set(name, Promise.resolve(queues.get(name)).then(hold));
    if (!globalThis.navigator?.locks?.request(name, hold).catch(inThisTab)) inThisTab();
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
