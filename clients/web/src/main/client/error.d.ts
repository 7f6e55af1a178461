/** A call failed for good, or for longer than the client's patience. */
export declare class NearwatchError extends Error {
    /** The HTTP status, or 0 if no gateway answered. */
    status: number;
    /** Whether a later try may succeed. The outcome of such a write is unknown. */
    passing: boolean;
    /** Whether the cluster says that it has nothing under the id. A 404 alone may be a proxy's. */
    unknownId: boolean;
    /**
     * @param {number} status
     * @param {string} message
     */
    constructor(status: number, message: string);
}
/**
 * The error for an answer that is not a success.
 * @param {number} status
 * @param {{detail?: string, status?: number} | undefined} problem
 */
export declare function refusal(status: number, problem: {
    detail?: string;
    status?: number;
} | undefined): NearwatchError;
/**
 * Whether the request that failed may have taken effect.
 * @param {NearwatchError} failure
 */
export declare function isInDoubt(failure: NearwatchError): boolean;
/**
 * A failure, as the outcome of a write of which some try may have taken effect.
 * @param {NearwatchError} failure
 */
export declare function afterDoubt(failure: NearwatchError): NearwatchError;
/**
 * A proxy's error page is not JSON.
 * @param {string} text
 */
export declare function jsonOrNothing(text: string): any;
