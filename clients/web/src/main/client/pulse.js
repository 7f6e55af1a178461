import { NearwatchError } from "./error.js";

/** Long enough for a cluster to replace a leader or a copy, which no other gateway would speed. */
const FIRST_SILENCES_TO_LEAVE = 4;

/**
 * The wait doubles while leaving does not help, but a gateway that sends no event is still left. While events
 * come it has no bound, or a stream that needs longer to catch up would never do so.
 */
const MOST_SILENCES_TO_LEAVE = 16;

/**
 * Tells a stream that is held up from one whose feed rests, and says when to try another gateway.
 * Only time spent waiting for the gateway counts, so a slow listener changes neither.
 */
export class Pulse {
  #silencesToLeave = FIRST_SILENCES_TO_LEAVE;
  /** The position of the last progress. */
  progress = 0;
  #heldUp = false;

  /** All clients are held up at the same moment, so each leaves at a time of its own. */
  #jitter = 1 + Math.random() / 2;

  // These describe the present connection.
  #msSinceEvent = 0;
  #msSinceHeadway = 0;
  #msSinceProgress = 0;
  #hasProgressed = false;
  #hasWarned = false;

  /** @param {number} silenceMs How long a healthy stream may be without progress. */
  constructor(silenceMs) {
    this.silenceMs = silenceMs;
  }

  connected() {
    this.#msSinceHeadway = 0;
    this.#msSinceEvent = 0;
    this.#msSinceProgress = 0;
    this.#hasProgressed = false;
    this.#hasWarned = false;
  }

  /**
   * Counts the wait for some bytes, and says whether the stream has just turned out to be held up.
   * It throws if it is time to try another gateway.
   * @param {number} ms
   */
  waited(ms) {
    this.#msSinceEvent += ms;
    this.#msSinceProgress += ms;
    this.#msSinceHeadway += ms;
    const bounded = Math.min(this.#silencesToLeave, MOST_SILENCES_TO_LEAVE);
    const isQuiet = this.#msSinceEvent > this.#jitter * bounded * this.silenceMs;
    if (isQuiet || this.#msSinceHeadway > this.#jitter * this.#silencesToLeave * this.silenceMs) {
      this.#silencesToLeave = isQuiet ? Math.min(2 * bounded, MOST_SILENCES_TO_LEAVE) : 2 * this.#silencesToLeave;
      throw new NearwatchError(0, "the stream made no progress");
    }
    const warns = !this.#hasWarned && this.#msSinceProgress > this.silenceMs;
    this.#hasWarned ||= warns;
    this.#heldUp ||= warns;
    return warns;
  }

  heardEvent() {
    this.#msSinceEvent = 0;
  }

  /** The stream has come nearer to its first progress, so this gateway is worth staying with. */
  madeHeadway() {
    this.#msSinceHeadway = 0;
  }

  /**
   * Says whether to pass a progress on. Even a cluster that is held up begins a connection with the
   * position that it has reached, so that one must be new to count as a recovery.
   * @param {number} position
   */
  progressed(position) {
    if (this.#hasProgressed || position > this.progress) {
      this.#heldUp = false;
      this.#hasWarned = false;
      this.#msSinceProgress = 0;
      this.#msSinceHeadway = 0;
      this.#silencesToLeave = FIRST_SILENCES_TO_LEAVE;
    }
    this.#hasProgressed = true;
    this.progress = position;
    return !this.#heldUp;
  }
}
