# A late try that does not say when it was sent

**Problem.** A client sends a post with an id. A proxy holds it, the client retries in time by another way, and the proxy lets the first try go after the log has forgotten the id. It is stored twice.
[`Nearwatch-Seen`](bug-thawed-gateway-stores-again.md) dates a try, and the shipped clients send it. This is about clients that do not.

## Why no system can prevent it

Suppose a cluster keeps at most `M` bits about past ids, stores every write whose id is new, and stores no id twice. Give it a set of ids, and then any one id: whether it stores that says whether the id was in the set.
So its `M` bits tell all sets apart, and there are more than 2^`M` sets. One of the three must go. The request cannot help: a held try arrives on a new connection, with the very bytes that a first try would have.

| what goes | cost | |
|---|---|---|
| Bounded memory | 30 bytes a write for ever: 170 GB a day at 65,000 writes a second, to be searched for each write | no |
| Storing every new id, by chance: a filter of old ids | It refuses good writes, ever more as it fills, and an id may never be used again | no |
| Storing every new id, by rule: refuse writes with no date | The README's `curl`, and every program that follows the API's first examples, get an error | **the setting `require_seen`** |
| Storing no id twice, past the window | The documented limit of retries | the default |

A proxy's own stamp, such as `X-Request-Start`, was considered. It is set when the proxy forwards, which may be after the pause, and it brings a second clock in.

## Where the product can know

It refuses there already: a try dated half a window back gets 412, and a gateway that was itself paused or suspended refuses what waited for it.

## The setting

With `require_seen` at 1, a request with a post or a subscribe and no `Nearwatch-Seen` gets 428. The first plan was to refuse only writes with an id or a key. But a post without an id is given one as it is parsed, so the two look
alike from there on, and "every post and subscribe" is the easier rule to follow. A late unsubscribe is harmless, and passes.

**Tests.** `PauseTest.aClusterThatRequiresDatesStoresNoUndatedTry`. The known bug became `anUndatedTryIsANewWriteOnceItsIdIsForgotten`, which asserts both sides of the window.
`anUndatedTryThatWasHeldPastTheWindowIsNotStoredAgain` is expected to fail.

## With a store

The store knows the live ids, so it was asked whether that escapes the proof. It does not: a post may have been withdrawn and erased, and then nothing may be left of its id. It narrows the harm.
A late `POST` now [takes its live twin's place](bug-post-shows-both-versions.md), so no result has both, though it alerts again. One that follows a withdrawal or an edit still undoes that.
Answering 428 to every undated `POST` with an `id`, as to a keyed `PUT`, would stop every program that follows the first example of any release. `require_seen` does that for those who want it.

**Looked at again,** for the part that the store can see. It could answer a `POST` that equals its live twin as a duplicate. That spares one alert, and none of the losses: after an edit or a withdrawal, the late try is byte for byte a seller who lists the old version again. It would also stop a deliberate repeat from alerting, so nothing was changed.

## 0.6.0: dates are the rule

A loss under default settings is a fault, so the third row of the table won and `require_seen` is gone. Only a cluster that `up` starts with no file and no keys takes undated writes, and only until its feed has filled half the window.
Until then the log has forgotten nothing, so no try can be too old. Half is the margin that a date has too. Positions that a restore leapt over are not counted.

| option | why not |
|---|---|
| The same rule on every cluster | A program would pass its tests, and be refused all at once weeks later |
| Also while the window reaches back a day | A try that is held for longer, as by a suspended laptop, is still doubled. It needs a clock for the oldest key too, and helps only a trial with 8 million positions |
| Dates everywhere | The README's first `curl` would need a header |

A cluster file's `require_seen` is ignored and not refused, since folders and backups of 0.5.0 may carry it. The known bug's test now passes. `anUndatedTryIsANewWriteOnceItsIdIsForgotten` asserted the fault, and went.
