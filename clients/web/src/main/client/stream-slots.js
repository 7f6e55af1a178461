/** A browser opens six connections to a host. The other two serve calls, and the watches that take turns. */
export const DEFAULT_STREAMS = "document" in globalThis || "WorkerGlobalScope" in globalThis ? 4 : Infinity;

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
