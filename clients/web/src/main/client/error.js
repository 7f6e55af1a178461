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
    /** Whether the cluster says that it has nothing under the id. A 404 alone may be a proxy's. */
    this.unknownId = false;
  }
}

/**
 * The error for an answer that is not a success.
 * @param {number} status
 * @param {{detail?: string, status?: number} | undefined} problem
 */
export function refusal(status, problem) {
  const hint = status === 413 ? ": too long for a proxy; in nginx, raise client_max_body_size" : "";
  const error = new NearwatchError(status, problem?.detail ?? `HTTP status ${status}${hint}`);
  error.unknownId = problem?.status === 404;
  return error;
}

/**
 * Whether the request that failed may have taken effect.
 * @param {NearwatchError} failure
 */
export function isInDoubt(failure) {
  return failure.passing && failure.status !== 412 && failure.status !== 429;
}

/**
 * A failure, as the outcome of a write of which some try may have taken effect.
 * @param {NearwatchError} failure
 */
export function afterDoubt(failure) {
  if (isInDoubt(failure)) return failure;
  const unknown = new NearwatchError(failure.status, `${failure.message}; an earlier try may have stored the write`);
  unknown.passing = true;
  return unknown;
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
