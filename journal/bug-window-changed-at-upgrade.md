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
