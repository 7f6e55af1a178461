# A keyed PUT or DELETE that came late undid a newer write

**Found by** a tester with a plain HTTP caller, and a proxy that held a try for a retry window.

**How it showed.** The retry was confirmed, and the post was later withdrawn or edited. The held try then got 201 or
200, and the old state was back: 3 cases of 3.

**Cause.** The log had forgotten the key, and nothing in the request said when it was sent. [No server can tell such a
try from a new write](undated-tries.md).

**Fix.** A put or withdrawal with a `key` and no `Nearwatch-Seen` gets 428. The problem has the feed's end as `position`,
and spells out the header. The manual also told callers to date a write anew after any 412, which [undoes the
guard](bug-resend-after-412.md). It and the 412's own words now allow that only if no earlier try can have been stored.

**What stays.** An undated `POST` with an `id` is the manual's first example, so it is refused only with `require_seen`.
A `PUT` or `DELETE` with no key has nothing to be known by, so it takes effect twice if nginx sends it twice. That was
not reproduced. The manual now says to give it a key.

**Cost.** Programs that send such writes must add the header. The benchmark and the fault tests' recorder were two.

**Test.** `LateWritesTest.aPutOrWithdrawalWithAKeyMustBeDated`.
