# After a change of a search, `/v1/changes` called a recent post `moved_up`

**Found by** a tester of streams: 83 of 451 such matches in two runs with faults.

**How it showed.** `progress` waited for one group while the others went on. A post came, and a round later a search was changed so that it found that post. The manual says that only posts from before the last `progress` are then `moved_up`, so a notifier skipped news.

**Cause.** A matcher was told only how far the reader had come in the one group, and drew the line there. The reader cannot know that position.

**Fix.** Each question now has the stream's last `progress`. For a result that was revised since the reader last had it, the line is drawn there.

The gateway could not have mended the causes by itself. A page says that a result was revised at some time, but not when, so it would have called a spare that truly moved up `new`.

**Cost.** Version 5 of `nearwatch-changes`, with one more varint in a question. A post in that span which the old search had shown too comes as `new` twice, as the manual allows.

**Test.** The simulation's reader demanded a post's own cause only if the post had been in the result ever since it was posted. Now it is enough that it has been since the revision. All seven cases of `RevisionsTest` then failed, and pass with the fix. A first form of that check forgot the last `progress`, and failed with the fix too.
