# One slow clock, with a host down, made the log drop all its feed for alerts

**Found by** a tester of alerts.

**How it showed.** One host of three was down, and the leader's clock was three days slow for one post. Every log node then deleted
all the feed before that post, though it was seconds old.

**Cause.** With two hosts heard the vote is tied, so the leader's clock dated the tick. The rule was that whatever precedes an old
tick is older still. And the present was the newest entry's date, so a fast leader made everything old too.

| Option | Verdict |
|---|---|
| Date entries by the latest time that the hosts allow | Not built. A fast host would then date the feed in every tie, and matchers and leaps go by those dates. It does nothing for ticks that are stored, or a leader that has heard nobody yet |
| Go by the steady clock alone | Not built. Nodes that restart every day would never erase |
| **Judge the dates where they are read** | Chosen |

A step of ticks is now old if its date is old by the *earliest* time that the hosts allow, and does not run back from an earlier
step's. A date that is still to come was from a fast clock, and is left out of that comparison. A node that keeps up with the log also
knows that a tick is new, whatever its date. That covers a machine that boots with the time at which it lost power, whose dates do not run back.

By dates alone, a fast clock that is set right looks like a right one that turns slow. So these rules can keep too much, and a
step is also old once the process has had it for the whole time and one step more.

**Cost.** After a fast clock, erasure can come later than before if the log nodes also restart within half of `erase_seconds`, by
at most that half. While one of only two hosts stays fast, it needs a run of that length.

**Tests.** `OwedFeedTest.aLeadersWrongClockTrimsNothingThoughTheVoteIsTied`, slow and fast, and `whatALeaderTakesOnAStaleClockAfterAnOutageIsKept`.

**Later: the steady clock waited a whole step too long.** Beside a host whose clock was 400 s slow, a storm's seed kept its feed for 21 s with a retention of 10. The steady clock had a step's grace, on top of the steps of ages and of trimming. It needs only enough to come after sound clocks, so it has 2 s at most. `AlertsTest`, seed 6, showed it.

**Later: a restart forgot which ticks were late.** Posts that a stale clock had dated in order were then kept too briefly, by that clock's error. No rule on dates can help: hours of stale dates and then a jump look just like hours of right ones and then an outage.
So a node now writes what it has seen into `feed.late`, with its next checkpoint. The file is the node's own, since the state machine must be the same on all of them, and it is only written while there are such ticks.
A node that was down meanwhile still trims early, but a majority has seen each tick being made, and readers turn to those. The cost is that a fast host's word, in a tie, now outlasts a restart too, within the bound above. The test is `itIsKeptThroughARestartToo`, which was the known bug.
