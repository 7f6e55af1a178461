# `/v1/changes` did not send a match that left and came back within a tick

**Found by** a tester who checked recorded histories against a brute force. With a store and no fault, 9 of 993 returns were not sent. The reader already held each of them, so no alert was lost.

**Cause.** An engine takes a tick's removes before its posts. If a post pushed a match out and a later remove of that tick let it back, the engine never saw it go, and kept its old date.
In the three cases that were looked up, the match was out for 1 to 6 positions.

**Fix.** `Returns` notes what each list loses in a tick. For a result that also gained a match, a pass counts the nearer live posts as of each new one, and dates anew the matches that were out.
One that had entered when it was posted keeps that mark, so a reader that has not been told of it still gets `new`.

**Wrong guesses.** That only removed matches count: a post of this tick can lie behind a spare, and whether that spare had moved up before its own remove depended on the order of the work.
Copies then differed, which the test of equal states caught. And that only old matches return: a post can be a spare when it is posted, and enter by a later remove of its tick.

Dating anew every result that both lost and gained would be simpler. But every edit does that, and its neighbours would come again.

**Tests.** `RemovalTest.trapAMatchThatLeavesAndReturnsWithinATickIsDatedByThatTick`, `RemovalsTest.aMatchThatLeavesAndReturnsWithinATickIsSentAgain`, and a new assertion in `RemovalPropertiesTest`, that a match which keeps its date through a tick was in the result at each position of it. All failed first.

**Cost.** A small object for each post that a list loses, and a look-up for each insertion in a tick with removes. It was not timed.

## A first delta after a rebuild

The same check found that a watch which resumes across a rebuild gets its whole result in `added`. That cannot be otherwise. The dates were lost with the group, and the store knows only the present,
so nobody can say which matches the result has had ever since `known_at`. Leaving out one that the reader lacks would be a wrong answer. The manual now says that all matches enter anew.
