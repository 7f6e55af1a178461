# Bodies at the matchers, or in the store alone

**Problem.** Nearly every listing enters some list on nearly every matcher. With 142,000 copies of subscriptions, a matcher had 1.0 GB of bodies before half of the stock was loaded: 7 KB a copy, against a target of 1.

| | matchers' disk for a copy | routed bytes for each delivery: while loading, and with a remove for each post | results that waited for a body |
|---|--:|--:|--:|
| Matchers keep all | 7 KB and rising | 1,830 | not measured |
| **Routers send them, and matchers keep long ones only in a ring in memory** | 0.54 to 0.64 KB | 1,800 and 3,100 | one in seven |
| Routers send only the id | the same | 820 and 2,200 | four in ten, under overload |

The bytes of the last two rows are from one run each of `bench --shape catalogue --scale 0.003 --rate-scale 0.15 --matchers 2`. Both were overloaded on shared cores, so their waits say nothing. The last row is the commit `router: try sending long posts without their bodies`.

**The middle way was kept.** The last saves 30% of the routed bytes and not two thirds, so that target is missed either way. A listing's text is its words, and [rare filters](engine-sieve.md) make routers send many of those as terms. For that, each new match would wait for the store.

Posts of up to 320 bytes stay on the matchers' disks, so `market` puts no new load on the store. Leaving those to the store as well was not measured.

**The price.** At `catalogue`'s full rates matchers borrow 50,000 bodies a second. A result with a long post waits while that post's shard has no live copy. A reader of `/v1/changes` that is over 2 s behind gets pages of 64 posts.

**A wasted trial.** I first compared the last two rows on 32 idle cores, three runs each, and found no difference. There was none: the trial left a post whole if its body uses its words, and every listing's does. Look at the count that a change should move before timing it.

Those six runs had half of the size for one machine, and the full rates (`--scale 0.025 --seed 5 --settle 10 --measure 25`). All loaded, and passed the gate.

| | range | median |
|---|---|--:|
| freshness p50, ms | 103 to 1,217 | 296 |
| p99 | 306 to 3,524 | 845 |
| cores in the loops of 8 matchers | 6.6 to 7.6 | |
| of 2 routers | 1.6 to 1.9 | |
| of 3 store nodes | 1.2 to 1.4 | |
