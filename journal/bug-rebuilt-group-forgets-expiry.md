# After a rebuild, an expired search was told `unsubscribed`

**Found by** a developer, as what [an earlier fix](bug-moved-group-forgets-expiry.md) left. It also hit a stream that watched throughout, if the search expired while its group had no copy.

**Cause.** Only engines knew why a subscription had ended. The store gave a rebuild the live ones, and an expiry in the feed names one that the new engine does not have.

**Fix.** Each shard remembers its last 32,768 expiries, as two positions and a group, and saves them in its checkpoint. A rebuild asks for them after the shard's last page, so they include all that the pages left out.
It takes those of its own group and of any retired one, since the plan does not say which it descends from. A position names one subscription, so another group's does no harm.

| option | verdict |
|---|---|
| Read the feed's expiries from further back | The log would read all that it has, a gigabyte or more, for each holder, and it may have only seconds |
| Keep each one's pin, and ask by area | The pin of an ended subscription must be erased |
| Gateways ask the store whenever a subscription is gone | Every `end` would wait for the store |

**Cost.** Up to 1.3 MB of heap for each copy of a shard, and 400 KB in its checkpoint and in each answer. The call is new, so it is made from format level 4. Before that a rebuilt group still knows of none.

**Test.** `RebuildsTest.aStreamIsToldWhichSearchesExpiredBeforeTheirGroupWasBack`, with a restart of the store in between.
