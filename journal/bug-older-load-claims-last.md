# A load that waited for its first answer undid a later one

**Found by** a tester of [the loads' fence](bug-stalled-load-undoes-later.md).

**How it showed.** Tuesday's load called a paused gateway. Wednesday's ran through another, and ended. Then the gateway woke: 99 of 99 prices were old again, the sold listing was back, and both loads exited with 0.

**Cause.** Loads were ordered by their claims, and a claim can be a minute younger than its load.

**Fix.** The log keeps, for each source, how long ago its newest job began. A load reads that age, and gives up unless its own process is younger when the answer arrives.
The one age is measured before it is sent and the other after, so a delay can only make a load give up. The claim names the position of that read, so nothing slips in between.

| option | verdict |
|---|---|
| Refuse if the ledger gained a load meanwhile | The first fix. It needs a ledger, and is now deleted |
| Refuse after any slow first answer | Fails sound loads on busy machines, and at each election |
| Keep each loader's time of day with its claim | One fast clock locks out every later load |
| Let a gateway tell the position of a past moment | One that has just started knows none, and that is when loads wait |
| Keep only the age of the claim | Of two loads that start 200 ms apart, the older claims while the newer's JVM starts, and the newer gives up |
| **Keep the age of the job** | Kept. No two clocks are compared |

**Tests.** `LoadPlanTest.aLoadThatWaitsForItsClaimYieldsToALaterOneWithoutALedger` claims from a stand-in that only tells ages.
The fix is also shown by `ListingsIT`, `NearwatchTest.aJobTakesItsSourceFromAnOlderOneButNotFromAYounger` and the ages in `FencesTest`.

**Cost.** The field `age_ms`, and 8 bytes for each source. If two loads wait out one outage, the older one's held claim may look the younger. The newer then fails, says so, and must be run again.

The log first counted ages by the hosts' median clock, which [could leap forward](bug-older-load-wins-by-fast-clock.md).
