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

**Left at first.** Three inputs are also good tables, which are far commoner, and are read as those: a break in the first or the last column, which leaves a whole row beside a
heading; and, with the location first, a text whose last line is a number and is followed by another. A quote with text after it still ends the import, with its line and the cure.

**Cost.** On a slow pipe a short row waits for the next line. Some short rows are rejected though they are good: beside a line that is no row, or where two add up to the header.

## The first and the last column

The first two of those are now refused. `1,2,Oak` above `desk` is byte for byte a row above a heading, so no reader can get both right, and the choice is only which
way to be wrong. A post cannot be withdrawn, and the file with the heading ended with status 1 anyway.

**Fix.** A row with all its cells is joined to a *scrap* beside it: one cell, or too few and no degrees. That holds only if the row's cell on that side can have more lines:
a text, keywords, or another column's value with a letter. So an id, a location or a price at the edge keeps a row safe from a footer.

| not built | why |
|---|---|
| Join any line that is no row | Every bad row would take its neighbour with it |
| Go by line ends, as a bare LF among CRLFs | Good evidence, but only some exports have it, and it is one more rule |
| Let a number end a short row too, so that a subtotal spares it | `12` above `Main Street,80` would be stored, which is refused today |
| Wait for the next line of a pipe for ever | A live feed's newest row would never be sent |

**Test.** `RowsTest.noPartOfARowThatIsCutInItsFirstOrLastColumnIsRead`. The case of a heading between rows that begin with their text left `shortRowsAndQuotedLineBreaksAreRead`, since it is such a cut row.

**Cost.** A row is rejected if its text touches a bare heading, a footer or a line of rubbish. On a pipe, a row that ends in a text is up to 0.25 s later.

Of 2,000 made-up rows without quoting, a tenth of them with line breaks, 192 to 353 were stored in part before, and none now. No good row was lost, except where both outer
columns were texts: there 286 of 1,647 were rejected with a cut neighbour.

A model testing the clients then showed the same in a middle column, when the text's last line is a number or has a comma. A scrap now joins a short row whatever the sum, a
whole row joins a scrap that ends in a text, and two short rows that add up are one if a whole row stands above them, or if the second has only two numbers.

**Still open**, each with a test in `RowsTest` that is expected to fail:

| bytes under `lat,lon,text` | read as | but may be |
|---|---|---|
| `1,2,Desk`, `wide, low, oiled` | a row and a bad row | one row, whose second line has enough commas |
| `1,2,Desk,12`, `Main Street`, with a fourth column | a row and a footer | one row, whose address begins with a number |
| `1,2,Boots in size`, `42,30,new`, with five columns, and no whole row just above | two short rows | one row |
| `1,2,Oak`, a pause of the pipe, `desk` | a row of a live feed | one row |
| `1,2,desk`, `Furniture` | a cut row | a row and a heading |
| `1,2,"Old bike`, and no closing quote | a file that is cut inside a quote | a table without quoting |
