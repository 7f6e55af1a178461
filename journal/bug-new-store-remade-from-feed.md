# An empty node made another store than the restore had

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** After a cluster got its store by a restore, two copies had 2 posts and the third had 40. `GET` flipped between 200 and 404, while `healthy`.

**Cause.** Any feed that began at 0 could make a shard. But a founded store has only the posts that were in a result.

**Fix.** Once the feed has leapt, a node first reads it up to the plan that founds or bars a store (`FeedOrigin`). A field in the plan would not do, since old backups restore at the old format level. Copies also [compare digests](store-holds.md#digests).

**Test.** `ConversionTest`.

**Cost, and what is left.** None worth measuring: the first plan is among the first ticks.
