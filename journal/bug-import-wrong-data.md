# Untidy tables were stored at wrong places, or lost rows

**Found by** a model testing known bugs.

| input | what happened | now |
|---|---|---|
| An unquoted comma, and an empty last cell | Shifted cells were stored | A row longer than the header is always rejected |
| Rows above the header, after `sort` | Dropped as titles | Rejected if they hold degrees; each title gets a note |
| A second header in another order | Rows were read by the first | Each header holds for the rows below it. One that cannot be read ends the file |
| An unquoted line break in a middle column | The first half was stored | Both halves are rejected |

**Cause.** The reader guessed in favour of going on.

**Tried and dropped.** Allowing an empty extra cell if all rows have one. A column of "Town, State" before an empty last column looks just the same.

**Tests.** `RowsTest`, from `aRowWithMoreCellsThanTheHeaderIsRejectedEvenIfTheLastIsEmpty` on.

**Left.** A line break in the last column, and a stray comma in a row that also lacks its last cell, give valid rows that no reader can tell from meant ones.

A row that leaves out its last cells, above a subtotal, is rejected though it is good. That cannot be cured: under `lat,lon,text,price,note`, the lines `1,2,desk,86` and `Total,86`
are also what a careless export makes of one row whose price has a line break. The two need opposite answers, and a post cannot be withdrawn. The message gives the cure for each,
and `RowsTest.aShortRowAboveASubtotalIsRejectedWithBothCuresAndReadOnceThatIsDeleted` replaces the test that expected the row to be read.

**Cost.** A file whose rows end in a delimiter, but whose header does not, used to load. It is now refused, with the cure in the message.
