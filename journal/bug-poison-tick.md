# One legal batch stopped every router

**Found by** a model reviewing the code against its libraries.

**How it showed.** After an import, one acknowledged batch of 0.5 MB ended each router with `a message cannot have 45458832 bytes`, and again at each restart.

**Cause.** A tick is bounded in bytes, but what passes the summaries is its terms times the groups, and its terms can be 63 phrases for each word. Nothing
bounded that, in the router's heap or in its messages. A rebuild from the feed made the same terms.

**Fix.** Past a bound the tick goes whole, and is applied in slices; see [whole-ticks.md](whole-ticks.md). `Rebuilder` uses the same slices. Nothing stored
changes, so a feed that holds such a tick goes on after the upgrade.

**Tests.** `HeavyTickTest`, and `NeverMissesTest.soHasEveryCopyWhenManyTicksGoWhole` against the brute force.

**Cost.** The `routes` link is version 6. A whole tick costs each matcher a look-up for every term in every copy, in one turn of its loop, which can be seconds.
The speed of ordinary ticks was not measured again.

**Left.** A router's links may each hold one whole tick unsent, outside the heap: up to some megabytes times the matchers.
