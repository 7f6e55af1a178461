# A matcher stopped over posts that the log had already vouched for

**Found by** four of 10,000 seeds of the simulation, and shown on real processes by a tester of the matchers.

**How it showed.** A matcher exited with "the log has had a new leader, and no longer has the feed", after nothing worse than an election, a freeze and a trim.

**Cause.** There were two, with one shape. The log confirmed a checksum, but its [tip](bug-lost-post-is-lent.md) was then filed under an older run than it lay in. At the next history the tip looked doubtful, the log
was asked again, and by then it had trimmed that position.

| Tip | Was filed under | Is now filed under |
|---|---|---|
| A fetched snapshot | The last run that its source had been told of, up to 300 ms late | The run that the source's last tick named, if the source has not been told of that yet |
| The newest mark at a start | The folder's own runs, which lack an election that it slept through, or all if `provenance` is damaged | The runs that the log told before it was asked |

**Wrong guess.** We took all four seeds for the first cause, which was known. Two still failed after its fix. Printing where the doubted tip had been made showed the second.

The order at a start matters. Runs that are told after the confirmation could be those of a log that has rolled back in between, and would settle a tip that it never had.

A snapshot names its tick's run only if that is news to the source. Otherwise it names the source's last run as before, which is what makes a fetcher that slept through a rollback wait for the log.

**Not built.** To fetch again in place of stopping. The stop that is left means that the folder may hold lost posts, and only a start cuts those from its files.

**Tests.** `TrimmedHistoryTest.aMatcherThatFreezesAfterAFetchGoesOnThough…` and `aMatcherThatLostItsRunsGoesOn…`. `HardSeedsTest` keeps the seeds, but any change can alter what a seed does.

**Cost.** A matcher with data waits up to 300 ms longer at its start. No format changed.
