# A few hundred large searches got everybody's subscribes refused

**Found by** a tester of limits: 490 searches of 62 KB in one town closed matchers of 256 MiB at half of their room.

**Cause.** A matcher keeps three times its largest group's bytes free, and relies on the planner to keep groups small. The planner went by the count of subscriptions alone.

| option | verdict |
|---|---|
| Split any group past a share of its holders' room | It changes how usual clusters are cut as they fill, which was tuned by count |
| Count a large search as many | A cluster of large searches would get 300 groups a matcher at any size |
| **Judge a group by bytes too, if its searches average over 2 KiB** | Kept |

**Fix.** Such a group is split at a quarter of the mean matcher's bytes, but at 2.5 MiB at the earliest and 20 MiB at the latest, which is what the matchers' reserve is sized for. Merges keep to the same measure. The cut is still by count, so a piece that got most of the large ones is cut again.

**Cost.** More groups where searches are large. None for usual ones.

**Test.** `BulkyGroupsTest`, which failed without the fix.
