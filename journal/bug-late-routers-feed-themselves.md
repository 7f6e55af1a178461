# Late routers got more to send, and reads were refused

**Found by** [the runs on 300 matchers](300-matchers-0.4.md), which refused 71,457 and 2,395 reads after loading.

**Cause.** There were two. A newcomer is open to all posts until its matcher has come to it, so the open ones are the rate of subscribes times the lag, and each makes the lag longer.
And the routers' limit was their network, which is in no bill, so gateways let the lag pass the 5 s that a read waits.

**Fix.** While most groups are late and the feed moves, [its queue](bug-lag-grows-with-gateways.md) may take only 3 s. From 2 s of lag until it is under 0.5 s, a writer's subscribes are held to 1,500 within one lag. So the open newcomers no longer grow with it.

| not built | why |
|---|---|
| The router narrows a newcomer itself, [as it once did](routing-narrowing.md) | It sees one tick in n. With a store it cannot know that the k posts it saw are still live, nor which pass a filter, so it could withhold a match. It was also capped at 16,384 keywords, and so useless after a mass load |
| The router routes nothing more for a group until its newcomers have boxes | With steady churn that is a shorter window, and a distant matcher would never catch up |
| Routers or matchers bill their waits for the network | A long way looks the same as a full one, and would be throttled to nothing |

**A wrong guess.** With one threshold for holding and for letting go, the lag settled on that threshold, at 2.3 s.

**Test.** `SurgeSharesTest.latenessThatDrawsPostsToNewcomersDoesNotFeedItself`. It is a model, in which the speed falls with the unmatched subscribes, and a slow spell of 3 s starts the loop.
With only the bound of 10 s, posts were still 14 to 20 s late after 90 s, and 2.5 million had been refused. Now the lag peaks at 4.2 s, at most 30,000 are refused, and all is fresh again in about a minute. The 300 matchers were not run again.

**Cost.** In that minute some 60,000 subscribes were refused. A cluster whose matchers are mostly over 3 s away has its writes slowed.

**Left.** Each newcomer still draws far posts for as long as its router is late (`NewcomersFanOutTest`). Subscriptions that were loaded before any post are all open until their results are full, and posts are slowed meanwhile.
