# A log that was short of room trimmed what a sound second holder needed

**Found by** the simulation, in seed 3359 of 4,000.

**How it showed.** All three log disks were filled for a second. One holder of a group had just restarted, and the other then lost its disk. The first was told that the feed after its
checkpoint was gone, and the group was given up. Only one machine had lost anything.

**Cause.** [An earlier fix](bug-late-disk-is-useless.md) let a log node with under twice its reserve free keep only what each group's *best* live copy needed. It was meant for a dead
matcher, but it also cut off a healthy one whose checkpoints were merely older. From then until that one's next checkpoint, the group was on one disk. The seed has no retention. With the
default of 1 GiB it takes a feed of some 12 MB a second, so that one period of checkpoints outruns the retention; that is about the full load.

**Wrong guess.** That the restarted matcher had reported a checkpoint which a power cut then took away. It syncs its folder before it reports.

**Fix.** A tight log waits for every holder, up or down, until its durable position has not moved on for two periods of checkpoints and 30 s. It took three tries.

1. **Wait for every holder that is up and names no trouble.** A model testing this made an outage of it. A matcher that is cut off from the routers is both, so the log's disks filled and all writes got 503.
   My own test had used that very cut to keep a holder behind, and I did not ask what happens if it lasts.
2. **Also give up on one that stands still.** Listing more kinds of trouble would miss the next, so the log looked at the result. But seed 2720 still lost a group: one holder had read errors and a pause in
   the second in which the log was tight.
3. **Only that.** A holder that is down or in trouble for good stands still too, so both other rules went. I had first turned a time down as "one more threshold". It is the only rule that is left.

| option that lost | why not |
|---|---|
| Never trim to one copy | With two matchers, the loss of one would in time stop all writes. The cluster promises to go on without any one node |

**Tests.** In `SalvageTest`: `aSoundMatcherThatIsBehindHoldsTheFeedHoweverTightTheDisks`, `aMatcherThatStandsStillHoldsTheFeedOnlyWhileThereIsRoom` and
`aMatcherThatWasDownForAWhileBesideATightLogSavesTheGroupsOfALostOne`. Each failed before the try that it belongs to.

**Cost.** If the log's disks fill soon after a matcher stops, they refuse writes until its copies are replaced, or until 210 s have passed with the default settings. A model testing this saw 27 s of 503 with
disks of 170 MiB, where the old rule refused nothing; `SalvageTest.writesGoOnWithoutOneMatcherThoughTheLogHasLittleRoom` shows it, and is expected to fail. A log node that has just started has
not seen how long a holder has stood, and waits the whole time again.

**Left.** If one holder stands still for longer than that while the log is tight, nothing replaces it, and the other's disk is then lost, the group is lost. That is two machines at once, and the only other
way out is to stop all writes. `SalvageTest.soDoesOneThatWasDownForLong` shows it, and is expected to fail.
