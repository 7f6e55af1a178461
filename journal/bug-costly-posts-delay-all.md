# One client's long posts made everybody's results late

**Found by** a model testing the known bugs.

**How it showed.** 600 posts of 16 KB a second, made to follow subscribed phrases for 63 words from each word, made another user's results 30 to 40 s late.

**Cause.** The throttle counts posts, acts at 10 s of lag, and always lets 1,000 a second pass. The router managed 250 of these.

**Fix.** `LongPosts` bounds the words, past 1 KiB a post, that a gateway has taken and that are not matched yet, once the oldest have waited 0.2 s. Short
posts are never refused by it. A faster walk would be no fix, since a post can truly mention 63 phrases for each word.

**Wrong guesses.** The first two tries went by the median group's lag. That shows only after about half a second, and by then two seconds of work had come
in: the worst results were 1.9 and 2.4 s late. The highest position of any copy is known at once, and a slow router holds back every copy.

**Test.** `LongPostsTest`. On four cores the same load now has two thirds of its posts refused, and the other user's worst result takes 1.4 s. Cheap posts of the same
size all pass. With builds and fault tests on those cores too, the router managed 50 posts a second, and the worst result took 9.3 s.

**Cost.** A stream of long posts can get 429 while the cluster catches up after a stall.

**One batch.** At first a batch passed whole, and 16 MiB of such posts are some seconds of work. Refusing its later lines would have lowered the limit on batches. It now goes to the log in pieces of 512 KiB of words,
each once the window has room, and other writes get in between. It waits at most 5 s in all, since clients leave a gateway that is silent for 10 s. The test is `LongPostsTest.oneBatchOfDearPostsDelaysNobody`, and the cost is that such a batch is answered later.

**Left.** Posts under 1 KiB, and posts that are dear for some matchers only, meet just the [throttle](bug-slow-steps-never-throttled.md), which lets results get 10 s late first. What such a post costs depends on the results that it meets, which no gateway knows.

## It still fails on a slow router

The first case failed in two runs of three on a loaded machine. The product is at fault, and not the script. The window is never under 2 MiB, so results are as late as the router takes for that much:

| cores for all eight nodes | dear posts matched a second | the other user's results |
|---|--:|---|
| 4 | 150 to 175 | 1.1 to 1.3 s late most of the time; the worst of four runs 1.6 to 2.0 s |
| 2 | 63 | 2 to 4 s late, the worst 5.1 s |
| 2, with cheap posts of the same size | 370 | the worst 1.1 s |

**Not fixed.** The floor is what keeps a few long posts from being refused for a lag that others cause. The gateway sees only how fast its own long posts are matched, and that is just their offered rate in such a lag.
So a floor that followed this speed would refuse innocent posts, and a lower fixed one only moves the limit. Routers would have to report their time for each gateway's posts.
`LongPostsTest.postsThatASlowRouterMatchesAreSlowedToItsSpeedToo` is the known bug.

**One more attempt.** The floor was cut to 256 KiB once the oldest long post had waited 0.5 s. On two cores, in one run each, 6 of 77 results were then over 2 s late, against 18 of 64. But the worst took 3.3 s, against 2.9 s, and the known bug's
test still failed. Probably the posts that pass before any lag shows are too many already. It would also refuse innocent posts in any lag of 0.5 s, so it was not kept.
