# After a rebuild, a read waited for its result's whole wake

**Found** by the full test suite, in `RebuildsTest.aResultThatIsWaitedForIsFilledBeforeTheRest`, soon after rebuilds came to [begin asleep](rebuild-joins-at-the-present.md). With a store that is 400 ms away, 12 of 20 reads took 1,250 ms, where the test allows 950.

**Cause.** Where no result may sleep, a rebuilt group's sleepers all want to wake, so none is dormant, and only a dormant one was read from the store. A read then waited for a wake, which asks the store for a radius and then for the fill, and
after that for its post. That is three trips. A rebuilt result used to begin with no bound on its reach, and needed two. The test had passed by its timing: the results that it read had mostly had their first trip already.

**Fix.** A read of any result that is still asleep goes to the store (`Engine.isReadFromStore`), which takes one trip and one for the post. It also covers reads while a first reader of changes wakes everything.

The other way was to widen a watched sleeper to the whole world at once, and so save the question for the radius. With a million watched, routers would then send every post to every group, so I did not try it.

**Cost.** Such a read is one more question to the store, and no longer moves its result to the head of the wakes. A watch's first result after a rebuild still takes the three trips.

A reviewer found two more costs by reading, and neither is mended. While the store's queue of reads is slow, such a read is retried and may get 503, where it could have waited for its wake. And if the wake lands during the question,
the answer is thrown away, and the read waits for the fill.

**Test.** That test, unchanged. The same run showed a race in the matchers' own test rig. After the log had gone back, it waited for position 0, and so could check a stream that had no result yet. It now waits for the plan's position too.
