# Fills had no limit

**Found by** the model that built [fair shares](fair-shares.md), whose flood of subscribes with `existing` left 150,000 results waiting.

**Cause.** A subscribe's debt ends when it is matched, which is before its fill. Nothing told a gateway that fills were behind, or whose they were.

**Fix.** A matcher that gets fills, but has more to ask for than come in half a second, reports a sample of the subscribes that wait. A gateway holds a writer who has a large part of those samples, and lets it go on at the mean rate that it had.
The sample travels as a bill that covers no time, which the last release passes on and charges nothing for. So there is no new format.

**Tests.** `RefillsTest.fillsAreBilledToTheirSubscribes`, and `FillFloodTest`, with a store that can fill 960 a second and a flood of 3,300. After 20 s, 21,000 results waited, and their number was rising. Now at most about 1,100 do, the flood gets 790 a second, and another caller is not held.

**Wrong guesses.**

- I first counted all short results against a second's fills. With a slow link to the store that is always exceeded, and the flood was held to a tenth of what could be filled. Only those that have yet to be asked for count now.
- My first flood had one keyword. As its backlog grew, neighbours shared questions, and the old code kept up, 2.7 s behind. The limit halves such a flood's rate, since it never lets that backlog form.
- A lone caller's one batch lost its last lines. It may end, as before.

**Cost.** That halving, and a cold cluster loads subscriptions with `existing` at about half the speed for its first ten seconds, with some 429s.

**Left.** A flood's first second or two are not limited. And one removal can still make thousands of strangers short (`RefillsTest.aHeapOfStrangersIsFilledWithinThePromise`). There is nothing to refuse there.
Two copies ask 768 questions in a round trip, and that test needs 3,000. So wide a window would only move the queue to the store, where 6,000 searches take [14 s of a core](store-costly-questions.md).
