/** A call failed for good, or for longer than the client's patience. */
export declare class NearwatchError extends Error {
    /** The HTTP status, or 0 if no gateway answered. */
    status: number;
    /** Whether a later try may succeed. The outcome of such a write is unknown. */
    passing: boolean;
    /** Whether the status came with a problem document, as a gateway's do and a proxy's do not. */
    fromGateway: boolean;
    /** Whether the cluster says that it has nothing under the id. A 404 alone may be of the path. */
    unknownId: boolean;
    /**
     * If alerts can no longer be read from where they were asked for: the position after which they can be.
     * @type {number | undefined}
     */
    oldest: number | undefined;
    /**
     * @param {number} status
     * @param {string} message
     */
    constructor(status: number, message: string);
}
/**
 * The error for an answer that is no success. A proxy may give its own after it has passed a call on, unless it
 * wants a login or a shorter body.
 * @param {number} status
 * @param {any} body
 */
export declare function refusal(status: number, body: any): NearwatchError;
/** The error for a success that lacks what a gateway would have sent. */
export declare function foreignAnswer(): NearwatchError;
/**
 * The gateway's document, or an empty one.
 * @param {NearwatchError} failure
 */
export declare function problemOf(failure: NearwatchError): any;
/**
 * Whether a gateway has refused a request for its old date.
 * @param {NearwatchError} failure
 */
export declare function isLate(failure: NearwatchError): boolean;
/**
 * Whether the request that failed may have taken effect.
 * @param {NearwatchError} failure
 */
export declare function isInDoubt(failure: NearwatchError): boolean;
/**
 * A failure, as that of a batch which it has kept from being sent.
 * @param {NearwatchError} failure
 */
export declare function beforeSending(failure: NearwatchError): NearwatchError;
/**
 * @param {NearwatchError} failure
 * @param {string} remark
 * @returns {NearwatchError}
 */
export declare function adding(failure: NearwatchError, remark: string): NearwatchError;
/**
 * A failure, as the outcome of a write of which some try may have taken effect.
 * @param {NearwatchError} failure
 * @returns {NearwatchError}
 */
export declare function afterDoubt(failure: NearwatchError): NearwatchError;
/**
 * A proxy's error page is not JSON.
 * @param {string} text
 */
export declare function jsonOrNothing(text: string): any;
