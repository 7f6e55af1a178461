# After a restore had added a store, matchers could take their own folders for another cluster's

**Found by** the author of the fix for [the changed search that ended matchers](bug-changed-search-stops-matchers.md), by asking which other record a matcher keeps in another form than the log does.

**How it showed.** On real processes, a cluster with one search was given a store. Its matchers rebuilt their groups while the router was still down, and were restarted. Both then said that their folders had seen another feed, and served nothing. By the code, a forced recovery would have ended them too, for as long as the log kept the backup's feed and few records had followed.

**Cause.** The founding gives each subscribe spares, today's words and its marks. The restored log still has the old form, if the backup's first file of feed does. A rebuilt group takes the store's form, and `BodyCheck` compared that with the log's, facts included.

**Fix.** A subscribe is compared by its pin, its `k` and its body, which has all the other fields as they were typed. The words and the facts only follow from those.

**Cost.** None.

**Test.** `BodyCheckTest`, which failed before the fix.
