# A heading with a line break shifted the columns

**Found by** a model testing the clients. Under a heading typed on two lines, a price was stored as the latitude, with exit status 0.

**Cause.** The header was sought one physical line at a time, so its second line passed for all of it. Rows could also be longer than the header.

**Fix.** `Header` reads whole records, for each delimiter side by side, and still reads nothing past the header.

**Test.** `RowsTest.aHeadingMayHaveALineBreak`.

**Cost.** A title that opens a quote and never closes it now hides the header, and the file is refused.
