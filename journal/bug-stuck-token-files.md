# One unreadable token file stopped all revocation

**Found by** a model testing the gateway.

**How it showed.** A comment in Latin-1 in `scrape.tokens` kept a token that was removed from `subscribe.tokens` alive, while the cluster was healthy.

**Cause.** The five files were read all or none, and strictly as UTF-8, comments too.

**Fix.** Each file is read by itself, and only its tokens must be UTF-8. One that cannot be read keeps its old tokens, and is a problem of the cluster that names it. To accept none from it
would turn a wrong owner on a file into an outage. A file in UTF-16 is named too, since decoding it leniently would have accepted no one in silence.

**Also.** A bearer token's holder could sign a read token for any expiry. One that lasts more than 7 days, and an hour for clocks, is now refused.

**Tests.** `TokensTest.aCommentMayBeInAnyEncoding`, `aFileThatCannotBeReadIsNamedAndStopsNoOtherRevocation` and `aBearerCannotSignAReadTokenThatLastsLongerThanTheLimit`;
`SecurityTest.aTokenFileThatCannotBeReadIsAProblemOfTheCluster`.

**Cost.** None.
