/** A call failed for good, or for longer than the client's patience. */
export class NearwatchError extends Error {
  /**
   * @param {number} status
   * @param {string} message
   */
  constructor(status, message) {
    super(message);
    this.name = "NearwatchError";
    /** The HTTP status, or 0 if no gateway answered. */
    this.status = status;
    /** Whether a later try may succeed. The outcome of such a write is unknown. */
    this.passing = [0, 408, 412, 429].includes(status) || status >= 500;
    /** Whether the status came with a problem document, as a gateway's do and a proxy's do not. */
    this.fromGateway = false;
    /** Whether the cluster says that it has nothing under the id. A 404 alone may be of the path. */
    this.unknownId = false;
    /**
     * If alerts can no longer be read from where they were asked for: the position after which they can be.
     * @type {number | undefined}
     */
    this.oldest = undefined;
  }
}

/**
 * What only the client needs to know of an error: the gateway's document, and whether the request may have taken
 * effect, if the status does not say.
 * @type {WeakMap<NearwatchError, {problem?: any, inDoubt?: boolean}>}
 */
const facts = new WeakMap();

const UNKNOWN_ID = /^(no post with id .* is live|id .* was never issued to a subscription)$/s;

/**
 * The error for an answer that is no success. A proxy may give its own after it has passed a call on, unless it
 * wants a login or a shorter body.
 * @param {number} status
 * @param {any} body
 */
export function refusal(status, body) {
  if (body?.status === status && typeof body.detail === "string") {
    const own = new NearwatchError(status, body.detail);
    own.fromGateway = true;
    own.unknownId = status === 404 && UNKNOWN_ID.test(body.detail);
    if (status === 410 && typeof body.oldest === "number") own.oldest = body.oldest;
    facts.set(own, { problem: body });
    return own;
  }
  let hint = status === 404 || status === 410 ? ", which is not a gateway's answer" : "";
  if (status === 413) hint = ": too long for a proxy; in nginx, raise client_max_body_size";
  else if (status < 400) hint = ": a redirect, which no gateway sends; give the client the gateway's own URL";
  const foreign = new NearwatchError(status, `HTTP status ${status}${hint}`);
  facts.set(foreign, { inDoubt: status !== 401 && status !== 413 });
  return foreign;
}

/** The error for a success that lacks what a gateway would have sent. */
export function foreignAnswer() {
  return new NearwatchError(502, "the answer was not a gateway's; check the URL and proxies");
}

/**
 * The gateway's document, or an empty one.
 * @param {NearwatchError} failure
 */
export function problemOf(failure) {
  return facts.get(failure)?.problem ?? {};
}

/**
 * Whether a gateway has refused a request for its old date.
 * @param {NearwatchError} failure
 */
export function isLate(failure) {
  return failure.status === 412 && "position" in problemOf(failure);
}

/**
 * Whether the request that failed may have taken effect.
 * @param {NearwatchError} failure
 */
export function isInDoubt(failure) {
  return facts.get(failure)?.inDoubt ?? (failure.passing && failure.status !== 412 && failure.status !== 429);
}

/**
 * A failure, as that of a batch which it has kept from being sent.
 * @param {NearwatchError} failure
 */
export function beforeSending(failure) {
  facts.set(failure, { ...facts.get(failure), inDoubt: false });
  return failure;
}

/**
 * @param {NearwatchError} failure
 * @param {string} remark
 * @returns {NearwatchError}
 */
export function adding(failure, remark) {
  return Object.assign(new NearwatchError(failure.status, `${failure.message}; ${remark}`), failure);
}

/**
 * A failure, as the outcome of a write of which some try may have taken effect.
 * @param {NearwatchError} failure
 * @returns {NearwatchError}
 */
export function afterDoubt(failure) {
  if (failure.passing && isInDoubt(failure)) return failure;
  return Object.assign(adding(failure, "an earlier try may have stored the write"), { passing: true });
}

/**
 * A proxy's error page is not JSON.
 * @param {string} text
 */
export function jsonOrNothing(text) {
  try {
    return JSON.parse(text);
  } catch {
    return undefined;
  }
}
