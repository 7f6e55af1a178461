# The newest load or connector was refused as the older

**Found by** a tester of [the fix for fast clocks](bug-older-load-wins-by-fast-clock.md).

**How it showed.** A connector was replaced while all log nodes were down for 30 s, or while its first claim was held on the way. The new one failed with "a newer connector has taken over", and did so again after each restart.

**Cause.** A source's age is only a lower bound. It lacks the claim's delay and every outage of the log, and the clients took it for proof of a newer job.

Steady clocks cannot mend the outage. After a power cut of all machines, a job that is 30 s old is the newer one if the cut lasted a minute, and may be the older if it lasted a second. Only a time of day tells those apart.

| option | verdict |
|---|---|
| Count outages into the age by the hosts' time of day | One witness. It is the bug that the last fix removed, since clocks jump at a restart |
| Compare the two jobs' own clocks | One fast loader undoes a later load |
| Date a claim by the log's steady clock at the look | It mends the delay, and not the outage |
| Let a gateway's steady clock bridge the outage | Not after a power cut |
| **Ages as before, or else two times of day that agree** | Kept |

**Fix.** A claim names a time by which its job had begun: the later of its own clock's and of the cluster's upper bound. A job that the ages do not favour still wins if it began after that, both by its own clock and by the cluster's lower bound.
A wrong clock only widens those bounds. A job that its own clock favours waits while a gateway does not yet know the time, as just after a restart. A claim's age now goes by the lesser of the job's two clocks, since it is a lower bound too.

**Tests.** `NearwatchTest.aJobThatBeganInAnOutageWaitsForTheClustersTimeAndWinsByIt` and `noOneFastClockMakesAJobTheNewer`. `FencesTest.aJobsTimeOfDayOutlastsAnOutageButNeitherALeapNorTheNextClaim` replaces the known bug, which asked the age to count an outage. That age still must not, so its floor stays.

**Cost.** Six bytes for each source at format level 2, and a second look after a slow one. The newer of two jobs can still be refused if they began within about 2 s, or within a wrong clock's error, and a claim was delayed (`aJobThatBeganJustAfterADelayedOneWins`, expected to fail).
An older job can now win if a job's clock and the cluster's are wrong together: say, all are set back while the later job starts and claims, and forward again while the older one is stalled. That is beyond the one wrong clock that the promises allow.
