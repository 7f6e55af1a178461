# One record that no store node could read stopped backups, repairs and in the end all writes

**Found by** reading what the [mending of shards](store-mending.md) had left. With two store nodes it takes one lost disk, and one bad sector on the other.

**How it showed.** In the simulation. The copy served all else, but nobody could fetch it, so it stayed the only one, and no backup could be made. It merged no segments. And it promised the log no checkpoint, so the log trimmed nothing, and would have filled.
The same happened if the record was still in the feed, since a mend did not look there.

**Cause.** A copy was either sound, or about to be replaced.

| option | verdict |
|---|---|
| Drop the record | The post would vanish from some results and stay in others, and a disk that returns could not bring it back |
| Write the segment anew, with a stand-in for the record | A new kind of doc in every search, whose words are unknown |
| **Leave the segment as it is, and pass it on so** | Chosen. The blocks' checksums already refuse just what needs them, on any node |

**Fix.** A mend asks the feed first. If it still lacks records, but knows their positions, it leaves that segment with a `Scar` and goes on to the next. A copy with only scars counts as durable, and merges round them.
It is sent to a backup, or to a holder that has nothing. One that has anything might have the record, and so keeps it. The mends go on, and any old folder ends the scar.

`backup` finishes, but exits with 1. A script that deletes old backups after each success would otherwise delete the last that has the record.

A spare is now deleted only on the word of a holder that has read all its files. For some seconds after a start, a damaged holder had passed for sound.

**Tests.** `LastingDamageTest`.

**Cost.** A new request, `FETCH_SCARRED`, which is sent only from level 2. The removed posts in a scarred segment are not erased, which `problems` reports.

**Left open then.** Such a post [could not be withdrawn or expire](bug-unreadable-post-cannot-leave.md). A remove is routed by its post's place and words, and matchers keep only the words that they show.
It would take a remove that goes to every group and through every subscription.

A tester of this fix found two more on real processes: [a scar spread a node's own damage](bug-scar-spreads-damage.md), and [a stale holder never took a scarred copy](bug-stale-holder-refuses-scar.md).

`status` named only the first ten stretches of such positions, and a tester lost four posts in a restore that it had never named. It now gives their number too (`aListOfThemThatIsCutShortSaysSo`).
