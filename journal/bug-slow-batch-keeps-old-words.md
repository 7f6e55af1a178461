# Posts that were on their way at a finalize kept the old words

**Found by** a tester of upgrades, who uploaded a batch slowly across a `finalize`.

**How it showed.** The lines that had arrived before the finalize were stored after it, with the old words. They alerted falsely, and if they came over 10 s late, nothing ever reworded them.

**Cause.** A line is split as it arrives, by the level of that moment, and the log believed it. The rewording guessed that such posts come within 10 s.

| option | verdict |
|---|---|
| Compare levels at the gateway alone | A gateway hears of a finalize after the log, and a request can wait anywhere |
| A level in each post's record | A byte a post for good, and a new record format in every role |
| Answer 503 to what is outdated | A rolling upgrade must fail no write |
| Split the stored record again | It serves posts, but each later change of a search's form would need its own conversion |
| **Each request names its level, and the gateway parses the JSON again** | Kept |

**Fix.** A write is stamped with the level that was read before it was parsed. From level 4, the log stores no new write of a request whose level is not the plan's. It still answers retries. A post or search from a gateway of 0.6.0, which names none, counts as level 3. An entry
whose leader had yet to apply the finalize cannot carry the level, so its writes are passed over and sent again, as with fences. A leader takes no request of a level that it lacks.

The gateway parses an outdated write again, and sends it within the same call. A batch keeps each line's JSON for that, but only while the cluster is below this release's level. The rewording's 10 s are gone.

**Cost.** `feed-write` 9 and `feed-entry` 5: two bytes a request. Until the finalize, a batch takes one more copy of its body from the room for requests. A write that meets the finalize waits 25 ms or more.

**Tests.** `LevelsTest` and `WriteLevelsTest`, all of which failed without the fix. The first form of the latter asked whether `iphone 6` matched, and passed without the fix: its cluster has no router, so no phrase ever matches. It now compares the stored words.
`RewordingsTest` demanded today's words of unstamped posts up to 50 ms after the finalize, which was the guess itself. It now demands them up to the finalize.
