# An import rejected the row above `(200 rows)`

**Found by** a model testing [the refusal of rows that are cut in their last column](bug-cut-row-stores-its-tail.md), which caused it.

**How it showed.** A table as psql saves it lost its last row, if the last column was a text.

**Cause.** A single cell below a text may be that text's second line.

**Fix.** A footer is skipped with a note, like a title, if three things hold: it is worded as a count of rows, its number is right, and the input or another header follows. The number may lie
between the lines with a location and all lines, since bad and cut rows count too.

A model testing that showed that the next table's title, or psql's `Time: 0.4 ms`, undid it. Single cells between the count and a header are now skipped too, and so is that line at the end.

| not built | why |
|---|---|
| Any single cell at the end | The last row may be cut like any other, as in `Call` above `0301234` |
| The words alone | `Cinema seats` above `(2 rows)` would be stored in part |
| Any words round the right number | So would `Sofa` above `(2 seats)`, in a table of two |

**Tests.** `RowsTest.aFooterThatCountsTheRowsIsSkipped` and `eachTableHasItsOwnFooterWhichCountsBadAndCutRowsToo`, which failed first. `noPartOfARowThatIsCutInItsFirstOrLastColumnIsRead` has four more tables for the other side.

**Left.** Another footer, or a count that is wrong because rows were deleted, still takes the row above it along, with a message that says so.
