# After `give-up`, ids that had been unsubscribed were told to subscribe again

**Found by** a model testing suspected losses.

**How it showed.** An id read "was unsubscribed", and after its area was given up "was lost; subscribe again".

**Cause.** Which ids had ended is known only to the group and to the feed, and a group is lost only when both are gone.

**Fix.** The answer no longer claims to know. It says that the id was lost together with any record of whether it had been unsubscribed, and to
subscribe again only if it is still wanted. Knowing would take a record of every id that ever ended, on the log nodes, which would grow with the feed.

**Test.** `GoneTest`.

**Later.** A give-up now [spares](bug-give-up-ends-too-much.md) what the feed has, so an id that was made within the retained feed ends as `unsubscribed` (`ForcedLogTest.anIdThatWasUnsubscribedStaysSoWhenItsGroupIsGivenUp`).

**Later still: the group keeps fates.** Three kinds of id still read `lost`: an old one whose unsubscribe was in the feed, one that a rescue kept and that was then unsubscribed, and every id that had ever been
unsubscribed in a group that was given up for one damaged post. The plan knows losses only by area, so the engine now lists the exceptions, and carries them through snapshots, splits and merges. A rebuild notes the unsubscribes that came before
the loss. A rescued engine notes those of its old subscriptions. A give-up for bodies does the reverse: it lists the few ids that it ends, and its area in the plan covers nothing. A fate has its position, so one from a lost history is dropped.

| option that lost | why not |
|---|---|
| List the ids in the plan's step | One damaged post can be in 100,000 results, and every node holds the plan |
| Note unsubscribes by the plan's losses | A matcher's plan may lag its feed, so copies would differ |

Tests: `MissingHoldersTest.anOldIdWhoseUnsubscribeIsInTheFeedStaysUnsubscribed`, `SalvageTest.theSurvivingParent…` and `DamageTest.givingUpADamagedGroup…`. The seeds no longer excuse `lost` for a rescued id.

**What is left.** If the unsubscribe has been trimmed too, nothing can be done: a history in which the id ended and one in which it did not leave the same feed and plan, and no matcher's state
(`MissingHoldersTest.anOldIdWhoseUnsubscribeIsTrimmedStaysUnsubscribed`, a known bug). An id that is unsubscribed between two losses of its group reads `lost` unless the second has a remnant that knows.

**Cost.** About 110 bytes of heap for each fate, for good. A merge makes the neighbour note its old ids too. `engine snapshot` 3, with 1 and 2 read, and `nearwatch-delivery` 6.

**Between two losses.** An id that a rescue kept, and that was then unsubscribed, read `lost` after a second loss even with its unsubscribe in the feed. The rebuild asked whether the id's *first* loss came after the unsubscribe, and now asks
whether any did (`MissingHoldersTest.anIdThatWasRescuedAndThenUnsubscribed…`). So an id that really was lost, and that its user unsubscribed all the same, may read `unsubscribed` after a later loss.

**Which loss.** A model testing forced recoveries saw a 410 name the first give-up, which the id had outlived. Whether a remnant had kept it is known only to the state that the second loss destroyed, so the plan cannot tell. The answer
now says that it was that loss or a later one.
