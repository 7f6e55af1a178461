# An import stored the tail of a cut row at a wrong place

**Found by** a model testing the clients.

| input | what was stored | cause |
|---|---|---|
| An unquoted line break before the location, and a price after it | The tail, with the longitude and the price for its place | Only a first half that had its place waited for the next line |
| The same after the location, with two numbers further on | Both halves | Any two numbers made the second line a row |
| A pause of a pipe at the break | The first half | A waiting row was sent when the pipe was empty |
| A producer that died in front of `gzip` | Half a longitude | gzip ends properly when its input does |
| Tabs without quoting, and a stray quote in two rows | One post with the rows between in its text | The quotes were taken as a pair |

**Fix.** Every short line waits. Lines that may be one row are rejected together. A pipe's pause decides nothing, and gzip is not trusted. With tabs, a record that has two
lines with a location is rejected.

**Tests.** `RowsTest.noPartOfARowThatIsCutOrEnclosesOthersIsRead`, with `shortRowsAndQuotedLineBreaksAreRead` for the other side. They replace a test that a short row
does not wait on a slow pipe, which asked for the bug.

**What failed.** The first rule ended a cut row once its cells added up, which let a tail through, and it took any two short rows that add up for one, which rejected a whole
table of `text,lat,lon` under five headings. A model testing the fix found both. The sum now ends nothing, and a line that ends in its location is never cut.

**Left.** Three inputs are also good tables, which are far commoner, and are read as those: a break in the first or the last column, which leaves a whole row beside a
heading; and, with the location first, a text whose last line is a number and is followed by another. A quote with text after it still ends the import, with its line and the cure.

**Cost.** On a slow pipe a short row waits for the next line. Some short rows are rejected though they are good: beside a line that is no row, or where two add up to the header.
