import { isInDoubt, isLate, jsonOrNothing, NearwatchError, problemOf, refusal } from "./error.js";
import { ANSWER_MS } from "./gateways.js";
import { Patience } from "./patience.js";
import { WriteGuard } from "./write-guard.js";

/** @import { Gateways } from "./gateways.js" */
/** @import { Receipt } from "./nearwatch.js" */

/**
 * @typedef {object} Line A write, from the call to its outcome.
 * @property {string} json
 * @property {string | undefined} target The id of a post, or of a subscription that it changes. The writes to one id
 *   never change places.
 * @property {boolean} freesRoom An unsubscribe or a withdrawal, which a full cluster still takes.
 * @property {string | undefined} fence Its own source and epoch, in place of the client's.
 * @property {number} since When its patience began.
 * @property {boolean} inDoubt Some try may have stored it, or may yet.
 * @property {number} latestDate The latest position by which a try may be dated.
 * @property {(receipt: Receipt) => void} resolve
 * @property {(cause: unknown) => void} reject
 */

/** A caller cannot be blocked, only refused, so there is room for a long loop that awaits nothing. */
export const QUEUED_WRITES = 100_000;

/** Half of what a gateway takes in one batch. Long lines reach `BATCH_BYTES` first. */
const BATCH_LINES = 5000;

/** With one more line of the greatest length, a batch is still under the 1 MiB that nginx lets through. */
const BATCH_BYTES = 768 << 10;

/** A link of 4 KB a second carries this in time. */
const LEAST_BATCH_BYTES = 32 << 10;

/** If an answer takes longer, a batch of twice the size might not get one in time. */
const QUICK_MS = ANSWER_MS / 4;

/** One 429 may be one busy gateway's, which is no reason to give up the order. */
const REFUSALS_TO_OVERTAKE = 2;

const NOT_ASCII = /[^ -~]/g;

/**
 * Sends whatever has gathered as one batch, one batch at a time, so that writes keep their order. Only
 * unsubscribes and withdrawals go ahead of writes that keep being refused for want of room, since they make the room
 * for those.
 */
export class WriteQueue {
  /** @type {Line[]} */
  #queue = [];
  /** How many in the queue free room. They have places that refused posts cannot fill. */
  #removals = 0;
  /** How many tries in a row have got 429, or met a full log. */
  #refusals = 0;
  #metFullLog = false;
  /** How many removals have been moved to the head, and are still to be sent by themselves. */
  #ahead = 0;
  /** The last try was followed by another at once, with a new date or epoch. */
  #wasLate = false;
  #wasFenced = false;
  #isOvertaking = false;
  #sending = false;
  #batchBytes = BATCH_BYTES;
  #waits = new Patience(Infinity);
  #gateways;
  #guard;
  #refused;

  /**
   * @param {Gateways} gateways
   * @param {WriteQueue} [refused] Takes the subscribes that were refused singly, unless this is that queue.
   */
  constructor(gateways, refused) {
    this.#gateways = gateways;
    this.#guard = new WriteGuard(gateways);
    this.#refused = refused;
  }

  /**
   * Says whether there was room.
   * @param {Line} line
   */
  offer(line) {
    if ((line.freesRoom ? this.#removals : this.#queue.length) >= QUEUED_WRITES) return false;
    if (line.freesRoom) this.#removals++;
    this.#queue.push(line);
    if (!this.#sending) {
      this.#sending = true;
      queueMicrotask(() => this.#drain());
    }
    return true;
  }

  async #drain() {
    this.#waits = new Patience(Infinity);
    this.#refusals = 0;
    while (this.#queue.length > 0) {
      if (this.#refusals >= REFUSALS_TO_OVERTAKE && !this.#isOvertaking) this.#moveRemovalsAhead();
      this.#isOvertaking = this.#ahead > 0;
      let count = 0;
      let bytes = 0;
      for (; count < Math.min(this.#ahead || this.#queue.length, BATCH_LINES) && bytes < this.#batchBytes; count++) {
        bytes += mostBytes(this.#queue[count].json);
        if (this.#queue[count].freesRoom) this.#removals--;
      }
      this.#ahead = Math.max(0, this.#ahead - count);
      await this.#send(this.#queue.splice(0, count), bytes);
    }
    this.#sending = false;
  }

  /** A withdrawal stays behind an earlier write to its post. */
  #moveRemovalsAhead() {
    const ahead = [];
    const others = [];
    const waitingIds = new Set();
    for (const line of this.#queue) {
      if (line.freesRoom && !waitingIds.has(line.target)) {
        ahead.push(line);
      } else {
        others.push(line);
        if (line.target !== undefined) waitingIds.add(line.target);
      }
    }
    this.#queue = ahead.concat(others);
    this.#ahead = others.length === 0 ? 0 : ahead.length;
  }

  /**
   * @param {Line[]} lines
   * @param {number} bytes
   */
  async #send(lines, bytes) {
    const gateway = this.#gateways.current;
    const { open, failure } = await this.#tryAt(gateway, lines, bytes);
    const late = failure !== undefined && isLate(failure);
    const fenced = failure !== undefined && problemOf(failure).fenced === true;
    if ((late && !this.#wasLate) || (fenced && !this.#wasFenced)) {
      this.#wasLate ||= late;
      this.#wasFenced ||= fenced;
      this.#queue = open.concat(this.#queue);
      this.#removals += open.filter((line) => line.freesRoom).length;
      if (this.#isOvertaking) this.#ahead += open.length;
      return;
    }
    this.#wasLate = false;
    this.#wasFenced = false;
    if (!failure) return;
    const { status } = failure;
    if (status === 408 || late || (status === 0 && isInDoubt(failure))) this.#batchBytes = LEAST_BATCH_BYTES;
    this.#gateways.blame(gateway, failure);
    this.#requeue(open, failure);
    if (this.#queue.length > 0) await this.#waits.pause();
  }

  /**
   * Gives the writes that must be sent again, and why.
   * @param {number} gateway
   * @param {Line[]} lines
   * @param {number} bytes
   * @returns {Promise<{open: Line[], failure?: NearwatchError}>}
   */
  async #tryAt(gateway, lines, bytes) {
    this.#metFullLog = false;
    try {
      const askedAt = performance.now();
      const answers = await this.#ask(gateway, lines);
      if (bytes >= this.#batchBytes / 2 && performance.now() - askedAt < QUICK_MS) {
        this.#batchBytes = Math.min(2 * this.#batchBytes, BATCH_BYTES);
      }
      return this.#settle(lines, answers);
    } catch (cause) {
      const failure = this.#gateways.named(gateway, cause);
      if (isLate(failure)) return { open: this.#guard.wasLate(lines, failure), failure };
      if (failure.passing) return { open: lines, failure };
      for (const line of lines) this.#guard.giveUp(line, failure);
      return { open: [] };
    }
  }

  /**
   * @param {number} gateway
   * @param {Line[]} lines
   */
  async #ask(gateway, lines) {
    const answers = (await this.#guard.send(gateway, lines)).trimEnd().split("\n").map(jsonOrNothing);
    if (answers.length !== lines.length || !answers.every((answer) => isStored(answer) || isRefusal(answer))) {
      for (const line of lines) this.#guard.doubt(line);
      throw new NearwatchError(502, "the answer to a batch was incomplete");
    }
    return answers;
  }

  /**
   * Gives the writes that this queue must send again, and why. A write to a post keeps its place. Another loses it
   * if it was refused singly or a later one is stored.
   * @param {Line[]} lines
   * @param {any[]} answers
   */
  #settle(lines, answers) {
    const lastStored = answers.map(isStored).lastIndexOf(true);
    const lastStoredOf = new Map();
    if (!answers.every(isStored)) {
      for (const [i, { target }] of lines.entries()) {
        if (target !== undefined && isStored(answers[i])) lastStoredOf.set(target, i);
      }
    }
    const open = [];
    let failure;
    let newest;
    for (const [i, line] of lines.entries()) {
      const { id, position, duplicate = false, error, ...ofEdit } = answers[i];
      if (isStored(answers[i])) {
        line.resolve({ id, position, duplicate, ...ofEdit });
        // A duplicate's position can be of any age.
        if (!duplicate) newest = position;
        continue;
      }
      const refused = refusal(error.status, error);
      if (isInDoubt(refused)) this.#guard.doubt(line);
      if (error.full) this.#metFullLog = true;
      const isOwnFence = error.fenced === true && line.fence === undefined;
      if (isOwnFence) this.#guard.wasFenced(refused);
      const isFinal = !refused.passing && !isOwnFence;
      if (isFinal && refused.status !== 403) {
        // The fault is in the write itself, so no earlier try stored it either.
        line.reject(refused);
      } else if (isFinal || lastStoredOf.get(line.target) > i) {
        // Sent again, it would undo the later write to its post.
        this.#guard.giveUp(line, refused);
      } else if (!this.#refused || line.target !== undefined || isOwnFence || (i > lastStored && !error.singly)) {
        open.push(line);
        failure = refused;
      } else if (this.#isOutOfPatience(line) || !this.#refused.offer(line)) {
        this.#guard.giveUp(line, refused);
      }
    }
    if (newest !== undefined) this.#guard.saw(newest);
    if (lastStored >= 0) this.#moved();
    return { open, failure };
  }

  /** Waiting behind writes that are being stored takes no patience, but being overtaken does. */
  #moved() {
    if (this.#isOvertaking) return;
    this.#refusals = 0;
    this.#waits = new Patience(Infinity);
    const now = performance.now();
    if (this.#refused) for (const line of this.#queue) line.since = now;
  }

  /**
   * Fails all that are out of patience, sent or not.
   * @param {Line[]} open
   * @param {NearwatchError} failure
   */
  #requeue(open, failure) {
    // Refused writes have lost their order already, and take turns.
    const all = this.#refused ? open.concat(this.#queue) : this.#queue.concat(open);
    this.#queue = [];
    for (const line of all) {
      if (this.#isOutOfPatience(line)) this.#guard.giveUp(line, failure);
      else this.#queue.push(line);
    }
    this.#removals = this.#queue.filter((line) => line.freesRoom).length;
    this.#refusals = failure.status === 429 || this.#metFullLog ? this.#refusals + 1 : 0;
    this.#ahead = 0;
  }

  /** @param {Line} line */
  #isOutOfPatience(line) {
    return performance.now() - line.since >= this.#gateways.patienceMs;
  }
}

/** @param {any} answer */
function isStored(answer) {
  return typeof answer?.position === "number";
}

/** @param {any} answer */
function isRefusal(answer) {
  return Number.isInteger(answer?.error?.status) && typeof answer.error.detail === "string";
}

/**
 * No less than the size in UTF-8 with a line break, since a character is at most three bytes.
 * @param {string} line
 */
function mostBytes(line) {
  return line.length + 1 + 2 * (line.match(NOT_ASCII)?.length ?? 0);
}
