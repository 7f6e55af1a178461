# Trimming the parser and the command line

All figures are from a loaded AMD EPYC virtual machine.

## The gateway's parser

It had a fifth of a gateway's time in a surge with no store. An eighth of that was finding the bytes of `data` from the parser's count of characters, one at a time. That and the search for a line's end now take eight bytes at once,
a thread keeps its decoder and buffer, and names that need no escape are not copied.

| µs a post, alternating runs | before | after |
|---|---|---|
| a short post with `data` | 3.8, 3.9, 4.0 | 2.8, 3.0, 2.4 |
| with three attributes and an expiry too | 7.0, 5.0, 5.4 | 5.5, 5.4, 5.1 |

The second row is within the noise. What is left is flat: Jackson, three SHA-256 digests whose results are stored, and the pattern for an expiry.

## `post FILE`

No item had a tenth of an import but the compilers, with a quarter. Each row was written out three times by a fresh generator, and patterns searched it for rare characters and matched its degrees.
Without those, a million rows of CSV took 17.2 s and 30 s of processor time on two cores, against 24.9 and 45. That is one pair of runs, against a server that only answers.

**The aim of 100,000 rows a second is missed.** Less inlining with huge pages gave nothing. A row is still read twice, checked by the gateway's parser, and handed through four threads singly.
The client also has one batch of 5,000 under way at a time, so each would have to be answered within 50 ms.

## `status`

For plain HTTP it no longer reads the system's authorities. In the mean of eleven alternating runs that took its processor time from 0.82 s to 0.75. On a quiet machine it took 0.57 s before, so it is probably still over 0.5.

## An idle matcher

`Pool.review` no longer builds streams, which was not timed. Moving it from 20 ms to 25, where it would share the other timers' wakeups, was tried together with a cheaper source for the ballast's bytes, and left out:
`RebuildsTest.aResultThatIsWaitedForIsFilledBeforeTheRest` and `TrimmedHistoryTest.aMatcherThatKnowsTheNewRunStopsIfARouterBringsItLostTicks` failed in that build. In the second the lost ticks never reached the matcher, which stayed exact. The cause of the first was not found.
