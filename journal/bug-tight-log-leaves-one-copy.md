# A log that was short of room trimmed what a sound second holder needed

**Found by** the simulation, in seed 3359 of 4,000.

**How it showed.** All three log disks were filled for a second. One holder of a group had just restarted, and the other then lost its disk. The first was told that the feed after its
checkpoint was gone, and the group was given up. Only one machine had lost anything.

**Cause.** [An earlier fix](bug-late-disk-is-useless.md) let a log node with under twice its reserve free keep only what each group's *best* live copy needed. It was meant for a dead
matcher, but it also cut off a healthy one whose checkpoints were merely older. From then until that one's next checkpoint, the group was on one disk. The seed has no retention. With the
default of 1 GiB it takes a feed of some 12 MB a second, so that one period of checkpoints outruns the retention; that is about the full load.

**Wrong guess.** That the restarted matcher had reported a checkpoint which a power cut then took away. It syncs its folder before it reports.

**Fix.** A tight log still waits for every holder that is up and names no trouble. It gives up only on those that may never move on: the ones that are down, or whose disk or heap is in `problems`, and those that stand still.

**The first form caused an outage**, which a model testing it found. It took "up, and names no trouble" for "will move on". A matcher that was cut off from the routers is both, so the log's disks filled and all
writes got 503. The test for the fix had used that very cut to keep a holder behind, and I did not ask what happens if it lasts. Listing more kinds of trouble would miss the next, such as a hole in the feed, so
the log now looks at the result: a holder stands still if its durable position has not moved for two periods of checkpoints and 30 s. `aMatcherThatStandsStillHoldsTheFeedOnlyWhileThereIsRoom` failed before that.

| option that lost | why not |
|---|---|
| Never trim to one copy | With two matchers, the loss of one would in time stop all writes. The cluster promises to go on without any one node |
| Wait some seconds more for a holder that is down | One more threshold, and it only moves the edge |

**Test.** `SalvageTest.aSoundMatcherThatIsBehindHoldsTheFeedHoweverTightTheDisks`, which failed without the fix. `aMatcherWhoseDiskTakesNoWritesHoldsTheFeedOnlyWhileThereIsRoom` holds the other side.

**Cost.** Log disks that cannot hold the feed since the slowest sound matcher's checkpoints now refuse writes until it has made new ones. A log node that has just started has not seen
how long a holder has stood, and waits the whole time again: 210 s by default.

**Left.** If one holder is down or in trouble while the log is tight, and the other's disk is lost before a repair has ended, the group is lost. That is two machines at once.
`SalvageTest.aMatcherThatWasDownBesideATightLogSavesTheGroupsOfALostOne` shows it, and is expected to fail.
