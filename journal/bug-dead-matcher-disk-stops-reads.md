# One dead disk gave 503 beside a sound copy, while the feed rested

**Found by** a model testing the core, with 90 MB of posts.

**How it showed.** The first reads worked. Then they failed, and `problems` said that the posts were on no other node, though the other holder had them all.

**Cause.** Each borrowed body was queued for the dead disk. Once `unwritten_bytes` were waiting, the search for bodies stopped. With no writes the copy did not fall behind, so gateways kept asking it.

**Fix.** In that state the matcher still borrows what a reader waits for, and keeps it only in its cache. It calls no group damaged meanwhile, since it has not looked for the rest.

**Test.** `DamageTest.aMatcherWhoseDiskIsDeadServesWhatOthersLendItThoughItCanStoreNoMore`.

**Cost.** Each such read borrows its bodies anew.
