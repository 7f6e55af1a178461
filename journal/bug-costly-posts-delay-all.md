# One client's long posts made everybody's results late

**Found by** a model testing the known bugs.

**How it showed.** 600 posts of 16 KB a second, made to follow subscribed phrases for 63 words from each word, made another user's results 30 to 40 s late.

**Cause.** The throttle counts posts, acts at 10 s of lag, and always lets 1,000 a second pass. The router managed 250 of these.

**Fix.** `LongPosts` bounds the words, past 1 KiB a post, that a gateway has taken and that are not matched yet, once the median group lags by 0.3 s. Short
posts are never refused by it. A faster walk would be no fix, since a post can truly mention 63 phrases for each word.

**Wrong guesses.** The lag that the throttle uses shows only after a copy has moved for a second, which is too late. And no lag at all shows in the first 0.3 s, so counting
those posts as matched overrated the speed; the worst result was then 1.9 s late.

**Test.** `LongPostsTest`.

**Cost.** A stream of long posts can get 429 while the cluster catches up after a stall.

**Left.** A batch passes whole, and 16 MiB of such posts are some seconds of work. Posts under 1 KiB, and posts that are dear for a few groups only, meet just the old throttle.
