# A backlog of fills shut readers out of the store

**Found by** putting back the narrow links and near pins that had been taken out of `RebuildsTest` when it failed.

**Cause.** A store node refused every ask whose link was full, even a search that it had finished, and even a prompt one. After a rebuild the backlog keeps that link full. One refused part also wastes its call's other parts.

The trials have 6,000 rebuilt subscriptions, 20 readers, a store that is 400 ms away, and links that are full at 512 bytes. Real links are full at 1 MiB, which takes surveys or long attributes to reach.

| Rule | Pins 1.4 km apart | Pins 100 m apart |
|---|---|---|
| Refuse | 5 to 7 readers answered in 5 s | not run |
| Let prompt searches and bodies pass | all in 1.2 to 1.4 s | no fill in 60 s |
| Also hold other searches until there is room | 1.1 to 1.2 s | 17 readers in 5 s |
| Also send asks as soon as the asker's own link drains | 1.1 to 1.2 s | no fill at all: the words that say "still working" kept the link full |
| **Answer every search, and short lists of bodies; send asks as the link drains** | 0.4 to 0.8 s | 0.4 s |

Wide links give the same times as the last row. What a slow asker can make a node hold is bounded by its open calls.

A second cause cost 300 ms in one seed of six. A copy that is not the source left a want to the source anew when a reader came, though it was overdue already.

**The test's old bound** was that fewer than 2,000 fills go before one read. A trace shows why that failed by chance. A read takes one trip for its fill, and a second if its post is not at hand, and three matchers make 1,152 fills a trip.
Six seeds gave 1,536 to 3,168. The bound is now those two trips, for 20 readers.
