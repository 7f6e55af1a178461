# A store node that could not reach a rolled-back log answered from the lost history

**Found by** reading the manual, which stated it as a limit.

**How it showed.** In the simulation. Two log disks went back while the store nodes were paused, and the log gave their positions out again. A store node that woke out of the log's reach still took itself for live, and answered lookups at those positions with the lost posts.

**Cause.** An ask named only a least position, and a position alone does not say of which history it is.

| option | verdict |
|---|---|
| A lease from the log | Every read would stop while the log is merely down |
| The answer names its run, and the asker judges | An asker cannot tell a lost run from one that is newer than it knows, so each election would refuse answers |
| Each ask names the run of its least position | The copy answers at its own position, which may be past the parting though the least is not |
| **The asker sends its runs when they change, and the copy judges** | Chosen. The copy refuses if its position is, by those runs, from a leader that it never had. An asker that is out of date knows only leaders which the copy had too |

A gateway has its runs from the same answer of the log as its least position. A matcher has them before it takes a plan.

**Tests.** `PartedHistoryTest.aCopyThatIsCutOffFromTheNewLogDoesNotAnswer`, and `aCopyThatIsCutOffStillAnswersForItsOwnPositionAfterAnElection` for the other side.

**Cost.** One message on each link after an election, in version 2 of `nearwatch-store`, and a search of the runs for each ask, which was not timed. A node of 0.4.0 at either end of a link does without.
