# The fault tests' checker demanded a result for a post that came expired

**Found by** the fixer of fills. `TwoMachinesReturnIT` failed once with "progress passed a change that was not sent", for two `progress` events of one subscription.

**Wrong guesses.** Fills were late and copies were moving, so I searched the recalls, the store's past and the failover for a result that is wrongly called unchanged. Reading the feed from that run's disks would have been quicker.

**Cause.** The change was a `PUT` that had waited past its expiry. The log stored it, its note and its remove in one tick, so it entered no result. The checker took those two positions for a result that a resuming client might hold,
and demanded that it be sent the present one.

**Fix.** In the checker alone. A resume owes nothing for a post that is removed as expired within two positions, if the result is then as before. Whatever else came and went is still owed.

**Test.** `RemovalPromisesTest.aResumeOwesNothingForAPostThatCameExpired`.
