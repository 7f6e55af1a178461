# Posts that had expired entered results, and alerted users

**Found by** a tester of the clients, with the manual's notifier.

**How it showed.** A back end put 600 listings again that had expired an hour before. A user got 35 alerts of them. After a restore, or an outage of the store, posts that had expired meanwhile filled results in the same way.

**Cause.** Only the sweep removed a post, a few ticks later. The manual told notifiers to skip such posts, and its own did not.

| Option for a post that comes expired | Why it lost |
|---|---|
| The notifier skips it | Every other reader still sees it |
| The gateway refuses it | A `PUT` must still end the live version, and a retry of a stored post would be refused |
| The gateway drops it, or makes a withdrawal of it | A `POST` would have no position to answer with, and its id no place among the retry keys |
| It is stored with no words | For some ticks it is live and matches nothing, so results are not exact by the feed |
| The log decides by its entry's time | That is one clock if the leader hears no other host |
| **The gateway marks it, and the log stores it with its remove in one tick** | Chosen. Answers, retries and the feed keep their shape |

A node of 0.4.0 would refuse the mark, so it begins at format level 2.
My first version put the remove right behind the post, where the log took it for the write's own row and answered with its position. The simulation's first seed found that. 
The second version cleared the mark in the log, and the post then stayed in results for good: an engine takes a tick's removes before its posts. So the mark stays, and such a post has no terms by which to reach an engine.
The third put the removes after the whole request. I had believed that results are only of ticks' ends, but an event has the position of the post that changed it, which could lie between the two. Each remove now follows its own write.

For fills, a store node holds back an answer that names a post which is over 2 s overdue, until it has seen that swept. The log then strikes the post out. Leaving it out of the answer would have been inexact, since it is live until its remove.
Holding back all answers would have let one dealer's mass expiry stall everybody.

**Test.** `ExpiredPostsTest`. The simulation's traffic has such posts in every seed with a store.

**Cost.** After a restore, results that have expired posts wait for their sweep. In a gateway's first second, a post that its own clock calls expired gets 503.

**What is left.** A post that a matcher already holds as a spare can move up between its expiry and its sweep, which is the lateness that the manual allows.
