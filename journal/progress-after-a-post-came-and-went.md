# A checker still assumed that a result never returns

`StoreFaultsIT` failed in one of five runs, on one of 8,408 checks: a `progress` at 7495 had passed a change at 6850 that was not sent.

The first fear was a result that had been short while the stores were down. So the run's folders were started again, and the result was worked out from the feed by a separate script:

| from position | the result |
|--:|---|
| 6470 | ten posts, the last at 4558 |
| 6850 | that post enters, and pushes out 4558 |
| 7470 | it is replaced by one that does not enter, and 4558 moves up again: the ten of 6470 |

The client held the result of 6470, which was exact at 7495. That is all that `progress` promises, and a stream may skip the results in between. The gateway leaves out a result that equals the last one on purpose.

The checker called a result stale from its first change on. That is the same thing only while results never return. It now compares the held result with the one at the `progress`, so without removals it is as strict as before.
The first version of that let a resumed stream stay silent too, though its client may hold the result in between. A second reading found this, and such a change is still owed.
Making the gateway send the equal result would also have passed, but costs every watcher an event that says nothing.
