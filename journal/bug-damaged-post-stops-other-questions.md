# One question that met an unreadable post failed the others

**Found by** a tester of sleep. With a post damaged on every store node, one read of the search that had it made every sleeper's read fail for good. One watch of it stopped the wakes of its whole group.

**Cause.** A store node refused a whole ask if one of its questions met damage, just as if the shard were down. A matcher then probed with the question that had failed, and put the same wants into the same round again.

**Fix.** If no sound copy of the shard is to be had, the node passes over that question, as it does a costly one, and answers the rest. Askers already put such a question alone, and there it is refused, or answered by a copy whose damage is elsewhere. No message changes.

| option | verdict, by argument |
|---|---|
| Probe with a question that reads nothing | It mends the reads, but each refused call would still fail those beside it, and the wakes stay stuck |
| Let the matcher ask a failed round apart | Each asker needs that, and the others first wait out the client's patience |
| Always pass over | One node whose disk fails all reads would turn every question into a costly one, of which a matcher has few open |
| **Pass over only while no copy is sound** | Chosen. With a sound copy, a refusal sends the whole ask there at once |

**Cost.** Asks that meet the damage are refused whole until the node has heard that nobody has a sound copy. A question that cannot be answered takes one of the matcher's places for costly questions for the client's patience, again and again.
A watched sleeper that needs the post is woken with its whole radius, like one whose question is costly.

**Test.** `LastingDamageTest.theQuestionsThatAreAskedWithOneThatNeedsThemAreAnswered`. `UnreadablePostsTest.aSleeperCanBeReadOnceItIsWithdrawn` was a known bug of the same cause: the probe kept failing after the post had left.
