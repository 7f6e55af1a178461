# After a rebuild, a first delta repeated matches that the reader had held all along

**Found by** a tester's checker of client histories, with both holders of a group wiped.

**Cause.** A rebuilt group dates every match at its fill. A gateway that has seen the reader's result drops what that has, but after a resume it has seen none.

It was first judged impossible, since the dates are lost with the group. But they follow from the posts and their removes, which the store has.

**Fix.** The gateway flags a watch whose result it has not seen. If a wait has hidden that result's dates, the matcher [asks the store](a-store-with-a-past.md) for the nearer posts that have left since `known_at`.
A match has stayed if fewer than k nearer ones were live at every moment. The result as of `known_at` would not do: the reader may hold a later one, from which the match had been pushed out.
A gateway also now asks a new copy from the last position that it knows to be exact, and not from the reader's `known_at`.

**Test.** `RebuildsTest.aFirstDeltaAfterARebuildLeavesOutAMatchThatNeverLeft`, which was a known bug, and `RetrospectTest`.

**A new way to the same repeat.** A `progress`, and so a `known_at`, can now lie inside a result's wait, which hides its dates as a rebuild does. The same question mends that (`OverlappingWaitsTest.aResumeFromInsideAWaitRepeatsNoResult`).
But seed 58 of `StoreSeedsTest`, run by the fixer of the store, met a store that could not tell, and an unchanged result came again. That is the price of `progress` during waits.
The simulation's checker allows it for a result that was short at `known_at`, which it finds by a replay, as it does for a rebuilt one. That of the fault tests sees no fills. It allows it after a removal or a subscribe with `existing`,
until a read has shown the result, or a gateway has been healthy 10 s later. At first both excused more: any fill since, and any time since.

**Still open.** If `known_at` is from before the store's past, which is about a minute, the matches are repeated. Whether one was ever pushed out then rests on posts that are erased, and to leave it out might leave the reader
without it. That cannot be fixed on the server. `RebuildsTest.soItDoesIfTheStoreHasForgottenThatTime` shows it.

**Why no server can mend it.** Take k = 1, a match M, and a reader that resumes with `known_at`. In one history nothing happens. In another, a nearer post comes, the reader is sent it, and it is withdrawn.
Both readers say the same, since `known_at` only means "as of this position or later". Once the group is rebuilt, the feed trimmed and the store's past over, no node holds anything that tells the two apart, and the second reader must be sent M. So the first is too.
To keep the evidence would break the promises of erasure and of bounded disks. To wait for a store that is down does not help, as its past begins when its copies are loaded. To wait for one that is late trades a repeat for a late result, and may outlast that past.
Only a reader that named what it holds could be spared, which is a new API.
