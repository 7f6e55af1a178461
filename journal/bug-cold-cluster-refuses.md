# A new cluster refused a modest writer

**Found by** CI, and traced by a reviewer of that failure.

**How it showed.** `RollingRestartIT` failed with 429s, "faster than its share", and some 503s. On two or three cores, 4 of 13 cold starts at 400 to 1,200 posts a second got those 429s, 6 to 11 s into the load and before any restart.
23 restarts of a warm cluster got none. With several tokens, a restart in turn did the same.

**Cause.** Nodes whose code is not compiled yet price writes at 16 to 49 times their estimate. Batches then went in slivers and reached their 4 s, with the busiest node about 60% busy.
The door also took the time of a cold log for a queue at the matchers.

**Fix.** A node reports `warming_up` while its compilers have lately taken a tenth of the time. The door then lets in up to 10 s of work, if all that is offered would take under a quarter of a warm node. The log's time is nobody's debt. See [the door's design](door-by-reports.md).

| Option | Verdict |
|---|---|
| Excuse more refusals after a start | In the model, 4 of 36 cold spells refused before and none after. But a keyless flood then delays others by up to 6.8 s, where it was 0.3 |
| Let the test begin once no write is held, and forget all failures until then | Not as strict. It drops 503s and broken connections too, and nothing would test a cold cluster |
| Go by a node's age | A cluster that was started an hour before its first load is as cold. And for five minutes a load that no bill shows escaped its limit |
| Only stop counting the log's time and a standing lag | Enough for tokens in a restart, but four cold spells still refuse 539 writes |
| **That, and the node's own word on its code** | None is refused |

**Cost.** Results may be 10 s late in a cold cluster, where writes were refused. A load of more than a quarter of a warm node is still held, and refused if the cold nodes cannot take it.

**Tests.** `RestartSharesTest.aColdSpellThatLeavesResultsUnderTenSecondsLateRefusesNobody` and `norIfThoseNeedThreeQuartersOfIt`, which were expected to fail. `aDearFloodDoesNotPassForColdCode` and `aLoadThatNoBillShowsIsUnderFifteenSecondsBehindInARestartToo` bound what it lets in. `CompilerWatchTest` has the signal.
