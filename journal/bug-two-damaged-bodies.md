# One flipped bit on each holder lost the group

**Found by** a model testing suspected losses.

**How it showed.** Each matcher had a different post damaged. Both gave the group up within a second of the first reads.

**Cause.** The only repair was to fetch the whole group, which read every body of the other copy and so gave that up too.

**Fix.** Single bodies are borrowed: see [missing bodies](missing-bodies.md).

**Test.** `DamageTest.holdersWithDifferentDamagedBodiesMendEachOther`, `aBodyThatNoNodeHasCostsOnlyTheSubscriptionThatNamesIt`, `aCopyIsNotHandedOverToOneThatLacksItsBodies` and `theOnlyHolderMendsABodyFromTheFeed`.

**Cost.** A group with a body that no node has stays up, so it is not among the lost groups, and must be given up by its number.
