# A retry window that changed with the upgrade from 0.1.0 forked the feed

**Found by** a model reading the code.

**How it showed.** In a test of the rules: the entries after a node's last checkpoint gave other positions than they had been answered with.

**Cause.** Entries of 0.1.0 name no window, and that release stored its setting nowhere.

**What would not do.** Agreeing on one window, such as the leader's. The nodes would then agree with each other, and still not with the answers that were given.

**Fix.** The files of retry keys show the old window: each checkpoint dropped just the files that were outside it, and a file was closed at a size that follows from it. A node whose
setting does not fit stops before it changes anything, and names the range.

**Test.** `OldWindowTest`, which also opens a checkpoint after every entry under six windows that did not change.

**What cannot be fixed.** Windows that differ by less than a file, about a tenth, can leave the same bytes, and so can any two that are longer than the feed so far. A node cannot tell such a change from none,
and must not refuse the latter. It takes a retry of an age between the two, in the last second before the stop. `OldWindowTest` has a case that is expected to fail.

**Cost.** A window that was raised under 0.1.0, and has not filled since, must be set into the named range for the first start. A model testing the log met that. Such a folder is like one whose window is raised with the upgrade, so the message says what to do: after a stop at rest, nothing is replayed.

## The refusal was a bug too, and the files hold more

**Cause.** A window that 0.1.0 had raised and not yet filled leaves the same checkpoint as one that is raised with the upgrade. No bound from the checkpoint can tell them apart.

**Fix.** The replay does not need the window, only what it decided. 0.1.0 appended each record's key to its files ten times a second, past the checkpoint, and an upgrade used to cut that off unread. `OldVerdicts` reads it first.
A write is now stored just if the next of those keys is its own. Past the last of them the setting decides, but a key that was stored again has shown an age from which keys were forgotten, and that still holds.
The upper bound is gone. A window below the least that the files allow is still refused, since that is certain to be a change.

| Option | Why it lost |
|---|---|
| The nodes agree on the retry state | They would agree with each other, and not with the answers, as above |
| Load all keys on the disk, and decide by age | A full default window would need 110 MB more heap in every upgrade |
| Stop at the first retry whose age leaves doubt | That is mid-way, with no way back, and it stops the cluster that changed nothing too |

**Tests.** `OldWindowTest.withAnyOtherTheLastWritesKeepTheirPositions`, `soTheyDoWithAWindowThatTheOldReleaseHadRaisedAndNotFilled` and `aKeyThatWasStoredAgainShowsTheWindow…`.

On real processes, with retries on both sides of a window of 5,000 in the last second of 0.1.0, every position held after a raise under 0.1.0, and after a change to 4,900, 5,200 or a million with the upgrade. One more try with 4,900 stopped two nodes at their start, as the lower bound may.

**What is left.** The window is changed with the upgrade, against its steps, and 0.1.0 answered a retry of an age between the two after its last append: in its last 100 ms, or its last second before a power cut. Both histories leave the same bytes.
That now includes a large raise, which used to be refused; only keys up to a tenth past the old window are on the disk, so it does what a small one does. `aChangedWindowMovesNoWriteWhoseKeyWasNotWrittenYet` is expected to fail.

**Cost.** After a raise, the nodes may hold different oldest keys until the window has filled. The audit then has one of them fetch the feed.

## A last look at what is left

| Option | Why it lost |
|---|---|
| Refuse a large raise again | The folder is the same as after a raise under 0.1.0. That user changed nothing with the upgrade, and is told to set a window that was not in force, which moves the same positions |
| Refuse it only if the replay meets such a retry | The same two users meet it, and still neither setting is right for both |
| Leap if the replay meets one | It hides the moved positions from clients, but the write is still stored twice or not at all, and it would end every stream of a cluster that changed nothing |
| Ask the other log nodes for their keys | All three stop within the same 100 ms, so it narrows nothing for certain, and it needs a new exchange before the first entry |

Only the operator knows which history it was, and the upgrade's steps say to leave the window alone.
