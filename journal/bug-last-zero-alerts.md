# `72.5` for `72.50` alerted again

**Found by** a tester of [the fix for unchanged listings](bug-unchanged-listings-alert.md).

**How it showed.** An export went through a spreadsheet, which dropped the last zero of each area. Every listing alerted again.

**Cause.** A table's `data` is text. Only prices were compared as numbers, since `1.10` and `1.1` may be versions, and to lose an edit is worse than to alert.

**Fix.** A program respells a whole column, and a seller edits one cell. So two spellings of a number are the same if all of today's column is as a program writes it: with no last zeroes, or with as many places everywhere.
That covers both directions, decimal commas and any number of places. A column in which every number could have a mark of thousands, like `80.000`, does not count as padded.

| option | verdict |
|---|---|
| A list of names such as `area` and `weight` | It has no end, in any one language |
| Only a dropped zero is no edit | The export goes back to its old writer the next night |
| **The column's style, unless it is named like a version or a code** | Kept. The name decides where a few rows show no style |

**Tests.** `UnchangedListingsTest.anAreaThatDropsItsLastZeroIsNoEdit` and `aProgramRespellsAWholeColumnAndAnEditOneCell`.

**Cost.** The plan parses each row's `data`. In a column of versions under another name, a correction of its only `1.10` to `1.1` waits for the listing's next edit.

**A tester of the fix** lost the edit of `2.10` to `2.1` in a live feed, whose first row looked like a whole column. A feed now shows no style (`LoadPlanTest.aLiveFeedsFirstRowIsNoWholeColumn`). A file of only the edited rows still passes for the whole column.

**That was mended next.** No file's style proves anything, since any file may hold only edited rows, and a whole export may have had only one `2.10`. The proof is in the live posts. At a column's first doubtful cell, the load reads those of up to 256 of its different numbers, and needs more than five to be respelled.
A column that is named as a measure needs no such proof. That list has no end, but a name that it lacks now costs an alert, and not an edit. (`UnchangedListingsTest.anEditIsOneThoughTheFileHasNoOtherRow`, and the cases `room` and `yta`.)
It costs those reads, and one alert for each respelled row of a column with few different numbers.

**New rows then crowded out the proof,** as a tester showed with 300 of them at the top. Shuffling the sample mended that case alone. It still had one row for each number, the first, and counted new rows. To count only live ones did not help, as a real run showed: the load has put those by then.
Now 50,000 cells are kept, and read until 256 numbers have shown a post that this load has not changed (`UnchangedListingsTest.newRowsDoNotHideThatOldOnesAreRespelled`). A file of mostly new rows can cost that many reads, once for each doubtful column. A larger file is still sampled, so one that is almost all new can alert for its few old rows.

**That stayed open in 0.5.0.** A tester of that fix loaded the same file again, and 18 old rows alerted: the new rows were live by then, and used up the 256. To count no such row would take any six respelled numbers among 50,000 for proof, so real edits such as `2.10` to `2.1` could be dropped. A needless alert is the lesser harm, so that was not built. (`norDoTheyOnceTheyAreLive` and `norDoTheyInALargeFile`, both expected to fail.)

**The fix in 0.6.0 is to ask.** Four rounds of evidence each left a case, since a respelled column and an edited one can be the same bytes. Styles and samples are deleted, with the tests named above. A column's name or `--numbers` or `--texts` decides, and otherwise the load is refused before it writes.

| option | verdict |
|---|---|
| Ask for every column that has a decimal | Most exports never respell, and would be refused for nothing |
| Reject only the row, when it is put | No second read, but half of a load is done before the user hears. Kept for live feeds, and for what the plan does not look at: `80` against `80.000`, and JSON inside a cell |
| **Compare in the plan, but only rows with a fraction in a column of unknown kind** | Kept. Those rows' posts are read twice, until an option names the column. That cost was not timed |

A row that has a certain edit as well asks nothing. One seller's `2.10` for `2.1` can stop a night's load, once for each column.

**Tests.** `UnchangedListingsTest.aRespellingThatNothingDecidesRefusesTheLoadHoweverManyRowsAreNew` and `anOptionOrItsNameSaysWhetherAColumnHasNumbers`.

**`--ignore-changes` took any name,** and acted only on `data`. It now refuses the others. To honour `expires_at` would let a listing expire while its export still has it, so such a row is sent with the new expiry and the old spelling of all else.
