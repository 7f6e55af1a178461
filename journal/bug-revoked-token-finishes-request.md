# A revoked token finished the requests that it had opened

**Found by** a tester of limits and access.

**How it showed.** A batch that was opened before its token was removed still wrote 20 s afterwards. A body may trickle for two minutes, on any number of connections.

**Cause.** A request's rights were copied from the token files as its head arrived. Only streams were looked at again.

**Fix.** `Caller` no longer has rights; `Tokens.refusal` judges by the present files. A request's `Pass` remembers which rights it has relied on, and is asked again at the body's end, before each run of writes, while writes
wait for their share, and before a read is answered.

Two simpler rules were wrong. To cut every open request with 401 would give a 4xx to writes that are already in the log, so those get their receipts. To end a request when its token loses any right would fail a post
whose token was only taken out of `subscribe.tokens`.

**Tests.** `SecurityTest.aWriteThatWasOpenedBeforeItsTokenWasRevokedStoresNothing` and `TokensTest.aPassLapsesOnlyWithARightThatItsRequestUsed`.

**Cost.** A few look-ups in a hash set for each request, and only with keys.
