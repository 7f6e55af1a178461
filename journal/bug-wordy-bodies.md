# Wordy posts in results ended a matcher, or silenced the store

**Found by** testers, with heaps of 128 MiB and valid posts of 16 KB whose spellings come to 400 KB. One watch of 20 results ended a matcher with `OutOfMemoryError`. With no reader at all, 260 such
posts in results ended a matcher or had all three store nodes reported down.

**Cause.** Every limit counted posts. The store sent whole records, 32 to an answer, and `StoreClient.bodies` sent all its asks at once and kept every answer until the last had come. Only then did the
matcher cut the spellings off. The stock fetched 256 posts to throw the long ones away. If they were late it repeated the call at once, while the store still worked on the last one.

**Fix.**

- The store leaves out the words that play no part in showing a post (`Records.asShown`). It does so in version 1 too, which needs no new format: routers have always cut those words.
- Version 2 of the link has `BodyOrder`. Its answer ends once 128 KiB have been read, or the link's room is used, and the client asks for the rest. It counts the bytes read and not those sent, since
  reading is what holds the loop.
- An order names a greatest length, so the stock is sent no post that it would drop.
- `Asker` lets a node owe 4 MiB of bodies. An ask that was given up counts until it is answered or the link closes. Asks wait for room in order, and time in a queue that moves does not count against them.
- A node of version 1 is asked for one post at a time, each counted at 512 KiB and cut down as it arrives.
- After a failure the stock rests for as long as the call took, and asks for one post.

| Other option | Why not |
|---|---|
| One budget for the whole client | A frozen node would take all of it, and stop the asks to the others |
| Go by the format level in place of the link's version | The bug would stay until `finalize` |
| Delete the stock's rest after long posts | The store must still read a post to learn how long it is when shown, and each survey asks again |
| Keep only the first field of every post that uses its words | A patched text may read past it, unless the post is long |

**Tests.** `WordyBodiesTest`, in both versions, and `AnswersTest.bodiesThatAFullLinkHasNoRoomForAreNotRead`, which was expected to fail until now.

**Cost.** `nearwatch-store` has a version 2. More than 128 KiB of posts take further round trips. While a store node still runs 0.4.0, a new matcher has only eight posts on the way from it. Not timed.

**Left as it was.** Delivery bounds its fetches by results, 32 on a small heap. A post whose text is a patch keeps up to 64 KiB of words, so those could come to about 50 MB. One watch of 40 results of
16 KB posts with several spellings did not end a matcher of 128 MiB.
