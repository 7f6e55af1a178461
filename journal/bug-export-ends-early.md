# An export that ended early withdrew the rest

**Found by** a tester of imports. The manual had warned of it.

**How it showed.** The export's writer died after 40 of 397 rows. `post --replace --previous` said `360 withdrawn`, and exited with 0. Cut inside the last cell, it also stored a price of 12500 as 12.
A page of GeoJSON with `exceededTransferLimit` was taken for the whole list too.

**Cause.** Only a file with no rows, or a row with no id, held the withdrawals back.

**Fix.** The load is [planned first](import-plans-first.md), and refused for an unusual share or any sign of a cut. A table that ends in zero bytes is refused by every import.

**Tests.** `LoadPlanTest`, from `anUnusualShareNeedsTheOptionThatItsRefusalNames` to `anExportWithNoRowsIsTakenOnlyOnItsWritersWord`, and `NightsTest`.

**Cost.** One more pass over the file. A night with a real mass sale needs `--max-withdrawals`.

**Left.** A plain table or JSON lines that loses only its last few rows. That [cannot always be told](bug-table-loses-last-rows.md) from their sale.

**A tester of the fix** withdrew 190 of 1,000 in three more ways. One old listing that had moved to the top hid the missing tail, so the tail now begins after the furthest rows that are still neighbours. Rows in no fixed order have no tail, so there all missing ids count, against all new ones.
And the footer of the first of two queries passed for proof (`LoadPlanTest.aCutShowsAlthoughRowsHaveMovedOrAFooterEndsTheFirstOfTwoTables`). An unordered export with many sales and few new rows now needs an option.
