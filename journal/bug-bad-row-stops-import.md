# One bad row could end an import

**Found by** a model testing the new check for a second header, which had caused it. No release had it.

**How it showed.** Tick-box columns held their own heading when ticked. A row of them with no location "seemed to hold another header", and the rest was not read. A row of labels under the header did the same.

**Cause.** Any two cells that equalled headings counted, even in their own columns.

**Fix.** A heading in its own column counts only below the first rows, and only if the location's cells hold two different words, as a header's would.

**Tests.** `RowsTest.aBadRowWhoseTickedBoxesRepeatTheirHeadingsStopsNoOther` and `aRowOfLabelsUnderTheHeaderStopsNoOther`.

**Left.** A short row that is followed by a subtotal is rejected, with the cause, since it looks like a row that a line break has cut.

**Cost.** None.

## A location of `NA`, and a value that begins with a quote

**Found by** a model testing the fix above.

**`NA,NA,Pool,NA`** under `lat,lon,text,Pool` had no digit and one heading, so it passed for a header that cannot be read. A header does not give two columns one
name, so a line whose two cells for the location hold the same word is now a row. Test: `RowsTest.aRowWithoutALocationStopsNoOther`.

**`"Like new" sofa`** in a table without quoting ended the import. A quoted part with text after it occurs nowhere in valid CSV, so `TableText` can quote such a value
before the parser sees it, with no state and no effect on a valid file. It leaves a line alone if any cell ends in a quote, since `"27" wide, black"` comes from a program that
quotes and does not escape. The parser's own `trailingData` would drop the quotes from the text. Test: `aValueMayBeginWithQuotedWordsInATableWithoutQuoting`. The case `"27" screen` of
`aStrayQuoteNamesTheLineWhereItsRowBegins` asked for the bug, and gave way to two that are still broken.

## A quote that is never closed

This still ends the import, with the line and the cure, and `--resume` goes on once it is mended. Going on from the next line was weighed and not built. The same bytes are a file
that was cut inside a quoted text, whose lines would then be stored as rows, such as `38,40,42` in a list of sizes. And if a later value has a quote, nothing says which of
the two is the stray one. A post cannot be withdrawn, so the refusal stays.

## Quoted words beside inches

**Found by** a model testing the clients. `"Like new" TV` ended the import if a value of its line ended in inches, as `32"` does, since any cell that ended in a quote made the line count as quoted.

**Fix.** A quote after a digit does not count, if the quoted part reads as words: it ends in no digit or space, and a space follows. So `"27" wide, 12"` is still refused, as it may be one
value, and would be cut at its comma. Test: `RowsTest.quotedWordsMayStandBesideInches`, which failed first.

## Two different words for no location

**Found by** a model testing the clients. `unknown,n/a,desk,City` under `lat,lon,text,city` ended the import, since it has the shape of the header `x,y,name,city`.

**Fix.** A line is a row if both cells for the location hold a usual word for a missing value. Other words still end the import: a header that is taken for a row would put the rows
below it in wrong places. Test: one more case of `RowsTest.aRowWithoutALocationStopsNoOther`, which failed first.

## A quote that a backslash escapes

**Found by** a model testing the fix for inches, which caused it. MySQL's `"TV 32\" from 2019"` passed for quoted words, since the backslash was taken for a word's end, and was stored with its
quotes. It is refused again. Test: one more case of `RowsTest.aStrayQuoteNamesTheLineWhereItsRowBegins`, which failed first.
