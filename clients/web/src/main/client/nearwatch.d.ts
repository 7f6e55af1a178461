import { NearwatchError } from "./error.js";
export { NearwatchError };
export type Post = {
    lat: number;
    lon: number;
    text?: string;
    keywords?: string[];
    /**
     * Random if left out.
     */
    id?: string;
    /**
     * Any JSON, returned with the post.
     */
    data?: unknown;
    /**
     * The data as JSON text, which keeps long numbers and repeated keys. A match
     * with data has both. In a post, it stands in for `data`.
     */
    dataJson?: string;
    /**
     * What subscriptions can filter on.
     */
    attributes?: Record<string, Value | (number | string)[]>;
    /**
     * An RFC 3339 time. The cluster needs a store.
     */
    expires_at?: string;
};
export type Value = number | boolean | string;
export type Condition = Value | Value[] | {
    min?: number;
    max?: number;
} | {
    all: Value[];
} | {
    not: Value[];
};
export type Area = {
    type: "Polygon";
    coordinates: number[][][];
} | {
    type: "MultiPolygon";
    coordinates: number[][][][];
} | {
    bbox: number[];
};
export type Subscription = {
    lat: number;
    lon: number;
    /**
     * May be left out if it has `within_m`, `area`, `where` or `all`. The cluster then needs a store.
     */
    keywords?: string[];
    /**
     * May be left out if it has `alert`. Its result is then always empty.
     */
    k?: number;
    /**
     * Makes a repeat harmless. Random if left out.
     */
    key?: string;
    /**
     * No match is farther than this.
     */
    within_m?: number;
    /**
     * A match lies in it. The cluster needs a store.
     */
    area?: Area;
    /**
     * By attribute.
     */
    where?: Record<string, Condition>;
    /**
     * A match also mentions each of these, and one of each list.
     */
    all?: (string | string[])[];
    /**
     * A match mentions none of these.
     */
    none?: string[];
    /**
     * Keywords find their singulars and plurals too: de, en, es, fr, it, nl or pt.
     */
    language?: string;
    /**
     * Live posts from before count too. The cluster needs a store.
     */
    existing?: boolean;
    /**
     * Your own label, such as a user's id.
     */
    owner?: string;
    /**
     * Every new match alerts, and so does a fall in the attribute `drop`.
     */
    alert?: {
        drop?: string;
    };
    /**
     * Its alerts are off.
     */
    paused?: boolean;
    /**
     * An RFC 3339 time, at which it ends. The cluster needs a store.
     */
    expires_at?: string;
    /**
     * Any JSON of up to 1 KiB. It comes back in reads, lists and alerts.
     */
    data?: unknown;
    /**
     * The same as JSON text, as for a post.
     */
    dataJson?: string;
    /**
     * Comes with a search that was read, if parsing has lost anything. Leave it there.
     */
    asRead?: AsRead;
};
export type AsRead = {
    where?: string;
    data?: string;
    /**
     * It has been through `JSON.stringify`, which has added its `dataJson`.
     */
    isSaved?: boolean;
};
export type Subscribed = Omit<Subscription, "key"> & {
    id: string;
    since: number;
};
export type Receipt = {
    id: string;
    position: number;
    /**
     * An earlier try had stored it, or it is a put that equals the live post.
     */
    duplicate: boolean;
    /**
     * The position of the post that a put replaced.
     */
    replaced?: number;
    /**
     * Whether a withdrawal found a live post.
     */
    removed?: boolean;
    /**
     * When the cluster's lifetime removes a put's post.
     */
    lifetime_expires_at?: string;
};
export type Match = Post & {
    id: string;
    position: number;
    text: string;
    keywords: string[];
    distance_m: number;
};
export type Result = {
    id: string;
    position: number;
    matches: readonly Match[];
};
export type Listener = {
    /**
     * First for each subscription, then on each change.
     */
    onResult: (result: Result) => void;
    /**
     * Every latest result is still exact as of here.
     */
    onProgress?: (position: number, run?: string) => void;
    /**
     * The connection lives, but has had no progress for too long:
     * results may be missing after here. A feed that only rests does not cause this. The next `onProgress` ends it.
     */
    onHeldUp?: (position: number) => void;
    /**
     * The id's last call. It
     * is lost if an operator has given it up, in which case it may have been unsubscribed before.
     */
    onEnd?: (id: string, reason: "unsubscribed" | "expired" | "lost" | "unknown") => void;
    /**
     * The stream is being opened again.
     */
    onInterruption?: (cause: NearwatchError) => void;
};
export type ReadToken = string | (() => string | Promise<string>);
export type Known = {
    /**
     * Of the last `onProgress` whose earlier results were all kept.
     */
    position: number;
    /**
     * What came with it. With this, results that the cluster has since lost are never taken
     * for known.
     */
    run?: string;
    /**
     * The latest that was heard for each id. With all of them the watch asks
     * for deltas; otherwise each change comes as a whole result, which takes more bytes.
     */
    results?: Iterable<Result>;
};
export type Change = {
    /**
     * The subscription's.
     */
    id: string;
    owner?: string;
    /**
     * Never resume from this.
     */
    position: number;
    /**
     * The whole result, as its posts' positions, nearest first.
     */
    order: number[];
    /**
     * The matches that have entered. One may
     * come twice, and after a removal there may be none.
     */
    added: (Match & {
        cause: "new" | "edited" | "moved_up";
    })[];
};
export type ResumePoint = {
    /**
     * What has come since this position is sent. For changes, 0 gives all that is in the results.
     */
    after: number;
    /**
     * Says which history the position is of.
     */
    run?: string;
};
export type ResumeListener = {
    /**
     * Store this, and begin from it after a restart.
     */
    onResumable?: (point: ResumePoint) => void;
    /**
     * Every match that is in a result as of here has come, or every
     * alert for the posts up to here.
     */
    onProgress?: (position: number) => void;
    /**
     * There has been no progress for too long.
     */
    onHeldUp?: (position: number) => void;
    /**
     * The stream is being opened again.
     */
    onInterruption?: (cause: NearwatchError) => void;
};
export type ChangeListener = ResumeListener & {
    onChange: (change: Change) => void;
};
export type Alert = {
    /**
     * The search's.
     */
    id: string;
    cause: "new" | "entered" | "drop" | "unknown";
    distance_m: number;
    owner?: string;
    /**
     * The search's.
     */
    data?: unknown;
    /**
     * The same as JSON text.
     */
    dataJson?: string;
};
export type PostAlerts = {
    post: Omit<Match, "distance_m">;
    /**
     * The post that it replaced.
     */
    previous?: {
        position: number;
        attributes?: Record<string, Value>;
    };
    alerts: Alert[];
};
export type AlertListener = ResumeListener & {
    onAlerts: (event: PostAlerts) => void;
};
export type Watch = {
    /**
     * Settles when the watch is closed or all its subscriptions have
     * ended. It rejects if a gateway refuses the watch for good, or if the listener throws.
     */
    done: Promise<void>;
    /**
     * No call to the listener follows.
     */
    close: () => void;
};
/**
 * @typedef {object} Post It needs text, keywords or attributes.
 * @property {number} lat
 * @property {number} lon
 * @property {string} [text]
 * @property {string[]} [keywords]
 * @property {string} [id] Random if left out.
 * @property {unknown} [data] Any JSON, returned with the post.
 * @property {string} [dataJson] The data as JSON text, which keeps long numbers and repeated keys. A match
 *   with data has both. In a post, it stands in for `data`.
 * @property {Record<string, Value | (number | string)[]>} [attributes] What subscriptions can filter on.
 * @property {string} [expires_at] An RFC 3339 time. The cluster needs a store.
 */
/** @typedef {number | boolean | string} Value */
/**
 * @typedef {Value | Value[] | {min?: number, max?: number} | {all: Value[]} | {not: Value[]}} Condition An attribute
 *   that is a list meets a value, a list or a range if one of its elements does.
 */
/**
 * @typedef {{type: "Polygon", coordinates: number[][][]} | {type: "MultiPolygon", coordinates: number[][][][]}
 *   | {bbox: number[]}} Area GeoJSON, whose points are `[lon, lat]`; or `[west, south, east, north]`.
 */
/**
 * @typedef {object} Subscription
 * @property {number} lat
 * @property {number} lon
 * @property {string[]} [keywords] May be left out if it has `within_m`, `area`, `where` or `all`. The cluster then needs a store.
 * @property {number} [k] May be left out if it has `alert`. Its result is then always empty.
 * @property {string} [key] Makes a repeat harmless. Random if left out.
 * @property {number} [within_m] No match is farther than this.
 * @property {Area} [area] A match lies in it. The cluster needs a store.
 * @property {Record<string, Condition>} [where] By attribute.
 * @property {(string | string[])[]} [all] A match also mentions each of these, and one of each list.
 * @property {string[]} [none] A match mentions none of these.
 * @property {string} [language] Keywords find their singulars and plurals too: de, en, es, fr, it, nl or pt.
 * @property {boolean} [existing] Live posts from before count too. The cluster needs a store.
 * @property {string} [owner] Your own label, such as a user's id.
 * @property {{drop?: string}} [alert] Every new match alerts, and so does a fall in the attribute `drop`.
 * @property {boolean} [paused] Its alerts are off.
 * @property {string} [expires_at] An RFC 3339 time, at which it ends. The cluster needs a store.
 * @property {unknown} [data] Any JSON of up to 1 KiB. It comes back in reads, lists and alerts.
 * @property {string} [dataJson] The same as JSON text, as for a post.
 * @property {AsRead} [asRead] Comes with a search that was read, if parsing has lost anything. Leave it there.
 */
/**
 * @typedef {object} AsRead The texts from which a search was parsed. Its numbers go back with their digits from these.
 * @property {string} [where]
 * @property {string} [data]
 * @property {boolean} [isSaved] It has been through `JSON.stringify`, which has added its `dataJson`.
 */
/** @typedef {Omit<Subscription, "key"> & {id: string, since: number}} Subscribed `since` is its position. */
/**
 * @typedef {object} Receipt A write is on disk at this position.
 * @property {string} id
 * @property {number} position
 * @property {boolean} duplicate An earlier try had stored it, or it is a put that equals the live post.
 * @property {number} [replaced] The position of the post that a put replaced.
 * @property {boolean} [removed] Whether a withdrawal found a live post.
 * @property {string} [lifetime_expires_at] When the cluster's lifetime removes a put's post.
 */
/** @typedef {Post & {id: string, position: number, text: string, keywords: string[], distance_m: number}} Match */
/**
 * @typedef {object} Result The exact result as of a position, nearest first.
 * @property {string} id
 * @property {number} position
 * @property {readonly Match[]} matches
 */
/**
 * @typedef {object} Listener Positions never fall, even across reconnects, unless the cluster has lost the
 *   history that they were in. If a call returns a promise, the next waits for it.
 * @property {(result: Result) => void} onResult First for each subscription, then on each change.
 * @property {(position: number, run?: string) => void} [onProgress] Every latest result is still exact as of here.
 * @property {(position: number) => void} [onHeldUp] The connection lives, but has had no progress for too long:
 *   results may be missing after here. A feed that only rests does not cause this. The next `onProgress` ends it.
 * @property {(id: string, reason: "unsubscribed" | "expired" | "lost" | "unknown") => void} [onEnd] The id's last call. It
 *   is lost if an operator has given it up, in which case it may have been unsubscribed before.
 * @property {(cause: NearwatchError) => void} [onInterruption] The stream is being opened again.
 */
/**
 * @typedef {string | (() => string | Promise<string>)} ReadToken A function is asked for a token at first, and
 *   whenever the last has expired.
 */
/**
 * @typedef {object} Known What a caller kept from an earlier watch of the same ids.
 * @property {number} position Of the last `onProgress` whose earlier results were all kept.
 * @property {string} [run] What came with it. With this, results that the cluster has since lost are never taken
 *   for known.
 * @property {Iterable<Result>} [results] The latest that was heard for each id. With all of them the watch asks
 *   for deltas; otherwise each change comes as a whole result, which takes more bytes.
 */
/**
 * @typedef {object} Change A subscription's result has changed.
 * @property {string} id The subscription's.
 * @property {string} [owner]
 * @property {number} position Never resume from this.
 * @property {number[]} order The whole result, as its posts' positions, nearest first.
 * @property {(Match & {cause: "new" | "edited" | "moved_up"})[]} added The matches that have entered. One may
 *   come twice, and after a removal there may be none.
 */
/**
 * @typedef {object} ResumePoint
 * @property {number} after What has come since this position is sent. For changes, 0 gives all that is in the results.
 * @property {string} [run] Says which history the position is of.
 */
/**
 * @typedef {object} ResumeListener If a call returns a promise, the stream waits for it.
 * @property {(point: ResumePoint) => void} [onResumable] Store this, and begin from it after a restart.
 * @property {(position: number) => void} [onProgress] Every match that is in a result as of here has come, or every
 *   alert for the posts up to here.
 * @property {(position: number) => void} [onHeldUp] There has been no progress for too long.
 * @property {(cause: NearwatchError) => void} [onInterruption] The stream is being opened again.
 */
/** @typedef {ResumeListener & {onChange: (change: Change) => void}} ChangeListener */
/**
 * @typedef {object} Alert It is known by its `id` and its post's position, and may come again after an interruption.
 * @property {string} id The search's.
 * @property {"new" | "entered" | "drop" | "unknown"} cause
 * @property {number} distance_m
 * @property {string} [owner]
 * @property {unknown} [data] The search's.
 * @property {string} [dataJson] The same as JSON text.
 */
/**
 * @typedef {object} PostAlerts Some of one post's alerts.
 * @property {Omit<Match, "distance_m">} post
 * @property {{position: number, attributes?: Record<string, Value>}} [previous] The post that it replaced.
 * @property {Alert[]} alerts
 */
/** @typedef {ResumeListener & {onAlerts: (event: PostAlerts) => void}} AlertListener */
/**
 * @typedef {object} Watch
 * @property {Promise<void>} done Settles when the watch is closed or all its subscriptions have
 *   ended. It rejects if a gateway refuses the watch for good, or if the listener throws.
 * @property {() => void} close No call to the listener follows.
 */
/** A connection to a cluster. It stays with one gateway until that one fails. */
export declare class Nearwatch {
    #private;
    /**
     * @param {string | readonly string[]} urls The gateways.
     * @param {object} [options]
     * @param {string} [options.token] A bearer token.
     * @param {number} [options.patienceMs] How long a write or a read is retried, from the call: a minute.
     * @param {number} [options.silenceMs] How long a stream may be silent, or without progress: 8 s.
     * @param {number} [options.streams] How many watches keep a stream open to one gateway, while the rest take
     *   turns: 3 in a browser, and elsewhere all.
     */
    constructor(urls: string | readonly string[], { token, patienceMs, silenceMs, streams }?: {
        token?: string;
        patienceMs?: number;
        silenceMs?: number;
        streams?: number;
    });
    /** @param {Post} post */
    post(post: Post): Promise<import("./nearwatch.js").Receipt>;
    /**
     * Makes this the live post with its id, unless an equal one is. The cluster needs a store.
     * @param {Post & {id: string, key?: string}} post
     */
    put(post: Post & {
        id: string;
        key?: string;
    }): Promise<import("./nearwatch.js").Receipt>;
    /**
     * @param {string} id A post's.
     * @param {string} [key] Makes a repeat harmless.
     */
    withdraw(id: string, key?: string): Promise<import("./nearwatch.js").Receipt>;
    /**
     * The live post with an id, if there is one.
     * @param {string} id
     * @returns {Promise<Omit<Match, "distance_m"> | undefined>}
     */
    livePost(id: string): Promise<Omit<Match, "distance_m"> | undefined>;
    /** @param {Subscription} subscription */
    subscribe(subscription: Subscription): Promise<import("./nearwatch.js").Receipt>;
    /**
     * Puts another search in a subscription's place. A field that is left out is gone, except for `owner`. Its id, read
     * tokens and watches go on. The cluster needs a store.
     * @param {string} id
     * @param {Subscription | Subscribed} subscription As for a subscribe, or as it was read or listed.
     */
    resubscribe(id: string, subscription: Subscription | Subscribed): Promise<import("./nearwatch.js").Receipt>;
    /** @param {string} id */
    unsubscribe(id: string): Promise<import("./nearwatch.js").Receipt>;
    /**
     * The result as of a position at or past all that was acknowledged or shown before.
     * @param {string} id
     * @returns {Promise<Result & Subscribed>}
     */
    read(id: string): Promise<Result & Subscribed>;
    /**
     * Why a live post is or is not a match for a subscription. The cluster needs a store.
     * @param {string} id
     * @param {string} postId
     * @returns {Promise<{position: number, matches: boolean, failed: string[], distance_m: number, rank?: number | null}>}
     */
    explain(id: string, postId: string): Promise<{
        position: number;
        matches: boolean;
        failed: string[];
        distance_m: number;
        rank?: number | null;
    }>;
    /**
     * One page of the subscriptions, oldest first. The cluster needs a store.
     * @param {object} [query]
     * @param {string} [query.owner] If left out, everyone's, which needs the operator's token. It may not be given
     *   as `undefined`, since a mistake in deleting one account would then delete all.
     * @param {number} [query.limit] 1,000, which is also the most.
     * @param {string} [query.cursor] From the page before. The last page has none.
     * @returns {Promise<{subscriptions: Subscribed[], cursor?: string}>}
     */
    subscriptionPage(query?: {
        owner?: string;
        limit?: number;
        cursor?: string;
    }): Promise<{
        subscriptions: Subscribed[];
        cursor?: string;
    }>;
    /**
     * The same over all pages. A subscription that exists throughout comes exactly once, so you may end them as they come.
     * @param {{owner?: string, limit?: number}} [query]
     * @returns {AsyncGenerator<Subscribed, void>}
     */
    subscriptions(query?: {
        owner?: string;
        limit?: number;
    }): AsyncGenerator<Subscribed, void>;
    /**
     * Follows up to 100,000 subscriptions, and reconnects until it is closed.
     * @param {string | Iterable<string>} ids
     * @param {Listener} listener
     * @param {object} [options]
     * @param {number} [options.progressMs] The pace of `onProgress`: a second.
     * @param {ReadToken} [options.readToken] For just these ids, in place of the client's token.
     * @param {Known} [options.known] A result that has not changed since is not heard again.
     * @returns {Watch}
     */
    watch(ids: string | Iterable<string>, listener: Listener, { progressMs, readToken, known }?: {
        progressMs?: number;
        readToken?: ReadToken;
        known?: Known;
    }): Watch;
    /**
     * Follows the changes of all subscriptions, watched or not, and reconnects until it is closed.
     * @param {ChangeListener} listener
     * @param {object} [options]
     * @param {number} [options.after] From `onResumable`. If left out, it begins at the present.
     * @param {string} [options.run] From the same.
     * @param {number} [options.part] Which of the `parts` to follow, counted from 0.
     * @param {number} [options.parts] Among how many readers the subscriptions are divided: 1.
     * @param {number} [options.everyMs] Changes within this time may be merged: a second.
     * @returns {Watch & {readonly started: Promise<void>}} No match is missed that comes after `started` resolves.
     */
    changes(listener: ChangeListener, { after, run, part, parts, everyMs }?: {
        after?: number;
        run?: string;
        part?: number;
        parts?: number;
        everyMs?: number;
    }): Watch & {
        readonly started: Promise<void>;
    };
    /**
     * Follows the alerts of all searches, and reconnects until it is closed. If some can no longer be read, `done`
     * rejects with an error that has `oldest`.
     * @param {AlertListener} listener
     * @param {object} [options]
     * @param {number} [options.after] From `onResumable`. If left out, it begins at the present.
     * @param {string} [options.run] From the same.
     * @param {number} [options.part] Which of the `parts` to follow, counted from 0.
     * @param {number} [options.parts] Among how many readers the searches are divided: 1.
     * @returns {Watch & {readonly started: Promise<void>}} No alert is missed for a post after `started` resolves.
     */
    alerts(listener: AlertListener, { after, run, part, parts }?: {
        after?: number;
        run?: string;
        part?: number;
        parts?: number;
    }): Watch & {
        readonly started: Promise<void>;
    };
    /**
     * Any other call that has no body and is safe to repeat, such as `GET /v1/cluster`.
     * @param {string} method
     * @param {string} path
     * @returns {Promise<any>}
     */
    call(method: string, path: string): Promise<any>;
}
