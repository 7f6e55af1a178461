# Any subscribe token could collect users' locations and end their searches

**Found by** a tester of limits and access.

**How it showed.** Two back ends had a subscribe token each. The second asked for `?owner=1001`, got the first one's subscription with its exact location, read it, issued a read token for it and ended it.

**Cause.** A subscription's only guard is that its id cannot be guessed. Release 0.4.0 added the list by owner under the subscribe right, and an owner is typically a user's number.

**Fix.** Listing is a right of its own, in `list.tokens`. A back end that ends a closed account's searches has its token in two files. Listing everybody still takes the operator's.

**What else we weighed.** To record each subscription's maker would keep two back ends wholly apart. But a token is replaced at each rotation, so the maker would have to be a named tenant, which is a feature and a new record format.

**Other ways from a guess to an id.** A retry `key` is shared by all callers and can be guessed too. With other content it gets 409, which names neither id nor position. The id comes back only if a 63-bit digest of the whole
subscribe agrees, location included, so the caller already knew what the id would show. `/v1/changes` and `/v1/feed` give ids, and have rights of their own.

**Tests.** `SecurityTest.aSubscribeTokenCannotListAnOwnersSubscriptions` and `aListTokenCannotListEverybodysSubscriptions`.

**Cost.** A program that lists with a subscribe token gets 403 until that token is also in `list.tokens`. Release 0.4.0 ignores the file, so it can be made before the upgrade.
