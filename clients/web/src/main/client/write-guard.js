import {
  adding,
  afterDoubt,
  beforeSending,
  foreignAnswer,
  isInDoubt,
  isLate,
  jsonOrNothing,
  NearwatchError,
  problemOf,
} from "./error.js";
import { randomName } from "./random-name.js";

/** @import { Gateways } from "./gateways.js" */
/** @import { Line } from "./write-queue.js" */

/** A quarter of the time for which a date is good at 65,000 writes a second. */
const FRESH_MS = 30_000;

/** A gateway refuses a line with any other. */
const FENCE = /^[A-Za-z0-9][\w.:-]{0,127}@(0|[1-9]\d{0,15})$/;

/**
 * Sends a queue's batches so that no try is stored twice, or after a later write.
 *
 * Each try is dated by a position that the feed had reached before any try could have stored one of its writes. So
 * it gets 412 long before the log forgets that write's key.
 *
 * Each try also names a source that is the client's alone. After a write to a post is given up in doubt, its source
 * is claimed before the next is sent, which fences the old tries.
 */
export class WriteGuard {
  #gateways;
  #source = "";
  #epoch = 0;
  /**
   * The fences, as NAME@P, under which writes were given up and may still be stored.
   * @type {Set<string>}
   */
  #open = new Set();
  /** A position that the feed has reached. */
  #seen = 0;
  /** By the time of day, which also runs while a laptop sleeps. */
  #seenAt = -Infinity;

  /** @param {Gateways} gateways */
  constructor(gateways) {
    this.#gateways = gateways;
  }

  /**
   * One try, which gives the body of a 2xx answer.
   * @param {number} gateway
   * @param {Line[]} lines
   */
  async send(gateway, lines) {
    this.#source ||= `client:${randomName()}`;
    try {
      if (this.#open.size > 0 && lines.some(({ target }) => target !== undefined)) {
        for (const fence of this.#open) await this.#close(gateway, fence);
      }
      if (Math.abs(Date.now() - this.#seenAt) > FRESH_MS) await this.#refresh(gateway);
    } catch (cause) {
      throw beforeSending(this.#gateways.named(gateway, cause));
    }
    try {
      return await this.#post(gateway, lines.map(({ json }) => json).join("\n"), this.#dateOf(lines));
    } catch (cause) {
      const failure = this.#gateways.named(gateway, cause);
      if (isInDoubt(failure)) for (const line of lines) this.doubt(line);
      throw failure;
    }
  }

  /**
   * A source that others use too is claimed only if none of them has, so no successor loses it.
   * @param {number} gateway
   * @param {string} fence
   */
  async #close(gateway, fence) {
    const [source, since] = fence.split("@");
    const isOwn = source === this.#source;
    try {
      const body = isOwn ? "{}" : `{"since":${since}}`;
      const text = await this.#gateways.ask(gateway, "POST", `/v1/sources/${source}/claim`, { body });
      const epoch = jsonOrNothing(text)?.epoch;
      if (!Number.isInteger(epoch)) throw foreignAnswer();
      if (isOwn) this.#epoch = epoch;
    } catch (cause) {
      const failure = this.#gateways.named(gateway, cause);
      // A token that may not post gets that answer for each post, and its other writes go on.
      if (failure.status === 403 && failure.fromGateway) return;
      const isNoFence = failure.status === 400 && failure.fromGateway && !isOwn;
      if (!problemOf(failure).fenced && !isNoFence) {
        throw adding(failure, "a write that was given up must first be fenced, by a call to /v1/sources/");
      }
    }
    this.#open.delete(fence);
  }

  get #fence() {
    return `${this.#source}@${this.#epoch}`;
  }

  /**
   * An old date would get 412, and if that answer were lost, the write could not be sent again.
   * @param {number} gateway
   */
  async #refresh(gateway) {
    try {
      await this.#post(gateway, "", 0);
      this.saw(this.#seen);
    } catch (cause) {
      const failure = this.#gateways.named(gateway, cause);
      if (isLate(failure)) this.saw(problemOf(failure).position);
      else if (failure.passing) throw failure;
    }
  }

  /**
   * @param {number} gateway
   * @param {string} body
   * @param {number} date
   */
  #post(gateway, body, date) {
    const headers = new Headers(this.#gateways.headers);
    headers.set("nearwatch-seen", String(date));
    headers.set("nearwatch-fence", this.#fence);
    return this.#gateways.ask(gateway, "POST", "/v1/batch", { body, headers });
  }

  /** @param {Line[]} lines */
  #dateOf(lines) {
    return lines.reduce((date, line) => Math.min(date, line.latestDate), this.#seen);
  }

  /** @param {number} position */
  saw(position) {
    this.#seen = position;
    this.#seenAt = Date.now();
  }

  /**
   * Notes a try of unknown outcome.
   * @param {Line} line
   */
  doubt(line) {
    line.inDoubt = true;
    const isHarmlessTwice = line.freesRoom && line.target === undefined;
    if (!isHarmlessTwice) line.latestDate = Math.min(line.latestDate, this.#seen);
  }

  /**
   * Takes a batch's 412, gives up the writes that could have no later date, and returns the others.
   * @param {Line[]} lines
   * @param {NearwatchError} refusal
   */
  wasLate(lines, refusal) {
    const refused = this.#dateOf(lines);
    const forgotten = new NearwatchError(412, "the feed has moved on too far for a retry to be safe");
    for (const line of lines) if (line.latestDate === refused) this.giveUp(line, forgotten);
    this.saw(problemOf(refusal).position);
    return lines.filter((line) => line.latestDate !== refused);
  }

  /**
   * A restore, a forgotten claim or a late one has fenced the source, which nobody else uses.
   * @param {NearwatchError} refusal
   */
  wasFenced(refusal) {
    this.#epoch = problemOf(refusal).position ?? 0;
  }

  /**
   * Fails a write, for a cause that says nothing of its earlier tries.
   * @param {Line} line
   * @param {NearwatchError} cause
   */
  giveUp(line, cause) {
    const fence = String(line.fence ?? this.#fence);
    if (line.inDoubt && line.target !== undefined && FENCE.test(fence)) this.#open.add(fence);
    line.reject(line.inDoubt ? afterDoubt(cause) : cause);
  }
}
