/** With 128 bits, no two clients ever draw the same name. */
const NAME_BYTES = 16;

const HEX = Array.from({ length: 256 }, (_, byte) => byte.toString(16).padStart(2, "0"));

/** Drawn for many names at once, since the cost of a draw hardly depends on its size. */
const pool = new Uint8Array(256 * NAME_BYTES);
let used = pool.length;

/** 128 random bits in hex. Not `randomUUID`, which a page served over plain HTTP lacks. */
export function randomName() {
  if (used === pool.length) {
    crypto.getRandomValues(pool);
    used = 0;
  }
  let name = "";
  for (let i = 0; i < NAME_BYTES; i++) name += HEX[pool[used++]];
  return name;
}
