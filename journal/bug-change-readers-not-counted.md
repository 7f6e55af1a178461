# Placement did not count the readers of all changes

**Found by** a model that looked for the cause of readers who were 11 s behind.

**How it showed.** A hundred readers took 150,000 changes from the matchers, and the counted work did not move.

**Cause.** Deliveries were counted as insertions into watched results. The time for pages was measured, but belonged to no group, so a matcher with many changes looked like a slow machine, and the planner could not tell which group to move or split.

**Fix.** Each change that a page carries counts as a delivery of its group. The planner fits that price as before. A cause of its own would have changed the reports' format.

**Test.** `CostOfChangesTest`.

**Cost.** One look-up for each page. A reader that catches up makes its groups look dearer for some seconds.

**Left.** This spreads the work, and makes no time for it. In the runs that fell behind, four matchers sent 340,000 to 570,000 changes a second, and all four were full. Only more matchers, or cheaper pages, would help there.
Writes are not held back for readers: one slow consumer would then refuse everybody's posts.
