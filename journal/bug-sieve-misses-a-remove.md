# A removed post stayed in a result

**Found by** a check of clients' records, in two of three runs: one subscription each, among 150,000 and 480,000 removals. Both had `all`. No release has the bug.

**Cause.** The sieve notes by which term a post came into a list, and lets its remove try only those. Subscriptions with rare filters are found through the index that also holds everybody's words of `all`.
So a post could reach a subscription by such a word, if that was a rare one's keyword. Once the rare one had gone, nothing led the remove that way.

**Fix.** A post that comes through that index is noted under all its holder's keywords, one of which it must have.

**Why the tests missed it.** The sieve's test had rare filters but no `all`, and the trigger needs both, with churn.

**Test.** `SieveTest.aPostThatCameByARequiredWordStillLeaves`, which showed a removed post before the fix.
