# After `give-up`, ids that had been unsubscribed were told to subscribe again

**Found by** a model testing suspected losses.

**How it showed.** An id read "was unsubscribed", and after its area was given up "was lost; subscribe again".

**Cause.** Which ids had ended is known only to the group and to the feed, and a group is lost only when both are gone.

**Fix.** The answer no longer claims to know. It says that the id was lost together with any record of whether it had been unsubscribed, and to
subscribe again only if it is still wanted. Knowing would take a record of every id that ever ended, on the log nodes, which would grow with the feed.

**Test.** `GoneTest`.

**Later.** A give-up now [spares](bug-give-up-ends-too-much.md) what the feed has, so an id that was made within the retained feed ends as `unsubscribed` (`ForcedLogTest.anIdThatWasUnsubscribedStaysSoWhenItsGroupIsGivenUp`).

**What is left.** An older id still ends as `lost`. If its unsubscribe has been trimmed too, nothing can be done: a history in which it ended and one in which it did not leave the same feed and plan, and no matcher's state. If the feed still has the
unsubscribe, the new group could keep a list of such ids for good. That was not built (`MissingHoldersTest.anOldIdWhoseUnsubscribeIsInTheFeedStaysUnsubscribed`, a known bug).

**Cost.** None.
