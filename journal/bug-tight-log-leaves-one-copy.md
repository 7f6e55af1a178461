# A log that was short of room trimmed what a sound second holder needed

**Found by** the simulation, in seed 3359 of 4,000.

**How it showed.** All three log disks were filled for a second. One holder of a group had just restarted, and the other then lost its disk. The first was told that the feed after its
checkpoint was gone, and the group was given up. Only one machine had lost anything.

**Cause.** [An earlier fix](bug-late-disk-is-useless.md) let a log node with under twice its reserve free keep only what each group's *best* live copy needed. It was meant for a dead
matcher, but it also cut off a healthy one whose checkpoints were merely older. From then until that one's next checkpoint, the group was on one disk. The seed has no retention. With the
default of 1 GiB it takes a feed of some 12 MB a second, so that one period of checkpoints outruns the retention; that is about the full load.

**Wrong guess.** That the restarted matcher had reported a checkpoint which a power cut then took away. It syncs its folder before it reports.

**Fix.** A tight log still waits for every holder that is up and names no trouble. It gives up only on those that may never move on: the ones that are down, or whose disk or heap is in `problems`.

| option that lost | why not |
|---|---|
| Never trim to one copy | With two matchers, the loss of one would in time stop all writes. The cluster promises to go on without any one node |
| Wait some seconds more for a holder that is down | One more threshold, and it only moves the edge |

**Test.** `SalvageTest.aSoundMatcherThatIsBehindHoldsTheFeedHoweverTightTheDisks`, which failed without the fix. `aMatcherWhoseDiskTakesNoWritesHoldsTheFeedOnlyWhileThereIsRoom` holds the other side.

**Cost.** Log disks that cannot hold the feed since the slowest sound matcher's checkpoints now refuse writes until it has made new ones.

**Left.** If one holder is down or in trouble while the log is tight, and the other's disk is lost before a repair has ended, the group is lost. That is two machines at once.
`SalvageTest.aMatcherThatWasDownBesideATightLogSavesTheGroupsOfALostOne` shows it, and is expected to fail.
