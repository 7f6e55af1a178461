# Reads that failed for a moment lost a shard

**Found by** seed 14 of `StoreSeedsTest`, on commit 354e7408.

**How it showed.** Reads failed on all three holders of a shard at once, on two of them for under 30 ms. Each then wanted a new copy, and none would lend one. By the roster the feed was still whole, so they began again from it, and a checkpoint of position 1
took the place of a good one. Another holder fetched that over its own. The log trimmed meanwhile, on what they had reported before the damage.

**Cause.** "Nothing is deleted before its replacement is durable" is not enough. A reported position cannot be taken back, so the replacement must be no earlier.

**Fix.** A copy remembers what it has reported, or what its checkpoint has at a start; if that is unreadable, it takes the feed's end. It fetches nothing earlier. While it is made again from the feed, it writes segments but no checkpoint until it has come that far,
and goes back to its old files if the feed is trimmed under it. Only a checkpoint of another feed is exempt.

**Test.** `RecoveryTest.aCopyThatIsMadeAgainSavesNoEarlierCheckpoint`.
