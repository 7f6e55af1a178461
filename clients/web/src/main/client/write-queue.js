import { afterDoubt, isInDoubt, jsonOrNothing, NearwatchError, refusal } from "./error.js";
import { ANSWER_MS } from "./gateways.js";
import { Patience } from "./patience.js";

/** @import { Gateways } from "./gateways.js" */
/** @import { Receipt } from "./nearwatch.js" */

/**
 * @typedef {object} Line A write, from the call to its outcome.
 * @property {string} json
 * @property {boolean} isUnsubscribe
 * @property {boolean} isEdit A put or a withdrawal. It never loses its place, or it could undo a later one.
 * @property {number} since When its patience began.
 * @property {boolean} inDoubt Some try may have stored it.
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
 * unsubscribes go ahead of writes that keep being refused for want of room, since they make the room for those.
 */
export class WriteQueue {
  /** @type {Line[]} */
  #queue = [];
  /** How many are in the queue. They have room of their own, which refused posts cannot fill. */
  #unsubscribes = 0;
  /** How many tries in a row have got 429, or met a full log. */
  #refusals = 0;
  #metFullLog = false;
  /** How many unsubscribes have been moved to the head, and are still to be sent by themselves. */
  #ahead = 0;
  #isOvertaking = false;
  #sending = false;
  #batchBytes = BATCH_BYTES;
  #waits = new Patience(Infinity);
  #gateways;
  #refused;

  /**
   * @param {Gateways} gateways
   * @param {WriteQueue} [refused] Takes the writes that were refused singly, unless this is that queue.
   */
  constructor(gateways, refused) {
    this.#gateways = gateways;
    this.#refused = refused;
  }

  /**
   * Says whether there was room.
   * @param {Line} line
   */
  offer(line) {
    if ((line.isUnsubscribe ? this.#unsubscribes : this.#queue.length) >= QUEUED_WRITES) return false;
    if (line.isUnsubscribe) this.#unsubscribes++;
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
      if (this.#refusals >= REFUSALS_TO_OVERTAKE && !this.#isOvertaking) {
        const others = this.#queue.filter((line) => !line.isUnsubscribe);
        this.#queue = this.#queue.filter((line) => line.isUnsubscribe).concat(others);
        this.#ahead = others.length === 0 ? 0 : this.#unsubscribes;
      }
      this.#isOvertaking = this.#ahead > 0;
      let count = 0;
      let bytes = 0;
      for (; count < Math.min(this.#ahead || this.#queue.length, BATCH_LINES) && bytes < this.#batchBytes; count++) {
        bytes += mostBytes(this.#queue[count].json);
        if (this.#queue[count].isUnsubscribe) this.#unsubscribes--;
      }
      this.#ahead = Math.max(0, this.#ahead - count);
      await this.#send(this.#queue.splice(0, count), bytes);
    }
    this.#sending = false;
  }

  /**
   * @param {Line[]} lines
   * @param {number} bytes
   */
  async #send(lines, bytes) {
    const gateway = this.#gateways.current;
    let open = lines;
    let failure;
    this.#metFullLog = false;
    try {
      const askedAt = performance.now();
      ({ open, failure } = this.#settle(lines, await this.#ask(gateway, lines)));
      if (bytes >= this.#batchBytes / 2 && performance.now() - askedAt < QUICK_MS) {
        this.#batchBytes = Math.min(2 * this.#batchBytes, BATCH_BYTES);
      }
      if (!failure) return;
      this.#gateways.blame(gateway, failure);
    } catch (cause) {
      failure = this.#gateways.blame(gateway, cause);
      failure.unknownId = false; // Only a line of the answer can speak of an id.
      if ([0, 408, 412].includes(failure.status) && !wasNeverSent(cause)) this.#batchBytes = LEAST_BATCH_BYTES;
      for (const line of lines) line.inDoubt ||= isInDoubt(failure) && !wasNeverSent(cause);
      if (!failure.passing) {
        for (const line of lines) giveUp(line, failure);
        return;
      }
    }
    this.#requeue(open, failure);
    if (this.#queue.length > 0) await this.#waits.waitOut(failure);
  }

  /**
   * @param {number} gateway
   * @param {Line[]} lines
   */
  async #ask(gateway, lines) {
    const text = await this.#gateways.write(gateway, lines.map(({ json }) => json).join("\n"));
    const answers = text.trimEnd().split("\n").map(jsonOrNothing);
    if (answers.length !== lines.length || !answers.every((answer) => isStored(answer) || answer?.error)) {
      throw new NearwatchError(502, "the answer to a batch was incomplete");
    }
    return answers;
  }

  /**
   * Gives the writes that this queue must send again, and why. A write keeps its place, unless it was refused
   * singly or a later one is stored.
   * @param {Line[]} lines
   * @param {any[]} answers
   */
  #settle(lines, answers) {
    const lastStored = answers.map(isStored).lastIndexOf(true);
    const open = [];
    let failure;
    for (const [i, line] of lines.entries()) {
      const { id, position, duplicate = false, error, ...ofEdit } = answers[i];
      if (isStored(answers[i])) {
        line.resolve({ id, position, duplicate, ...ofEdit });
        // A duplicate's position can be of any age.
        if (!duplicate) this.#gateways.seen = position;
        continue;
      }
      const refused = refusal(error.status, error);
      line.inDoubt ||= isInDoubt(refused);
      if (error.full) this.#metFullLog = true;
      if (!refused.passing && refused.status !== 403) {
        // The fault is in the write itself, so no earlier try stored it either.
        line.reject(refused);
      } else if (!refused.passing || this.#isOutOfPatience(line)) {
        giveUp(line, refused);
        if (isInDoubt(refused)) failure = refused;
      } else if (!this.#refused || line.isEdit || (i > lastStored && !error.singly)) {
        open.push(line);
        failure = refused;
      } else if (!this.#refused.offer(line)) {
        giveUp(line, refused);
      }
    }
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
      if (this.#isOutOfPatience(line)) giveUp(line, failure);
      else this.#queue.push(line);
    }
    this.#unsubscribes = this.#queue.filter((line) => line.isUnsubscribe).length;
    this.#refusals = failure.status === 429 || this.#metFullLog ? this.#refusals + 1 : 0;
    this.#ahead = 0;
  }

  /** @param {Line} line */
  #isOutOfPatience(line) {
    return performance.now() - line.since >= this.#gateways.patienceMs;
  }
}

/**
 * For a failure that says nothing of earlier tries.
 * @param {Line} line
 * @param {NearwatchError} failure
 */
function giveUp(line, failure) {
  line.reject(line.inDoubt ? afterDoubt(failure) : failure);
}

/** @param {any} answer */
function isStored(answer) {
  return answer?.position !== undefined;
}

/**
 * Node tells this, and a browser does not.
 * @param {any} thrown By `fetch`.
 */
function wasNeverSent(thrown) {
  return thrown.cause?.code === "ECONNREFUSED";
}

/**
 * No less than the size in UTF-8 with a line break, since a character is at most three bytes.
 * @param {string} line
 */
function mostBytes(line) {
  return line.length + 1 + 2 * (line.match(NOT_ASCII)?.length ?? 0);
}
