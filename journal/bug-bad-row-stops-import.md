# One bad row could end an import

**Found by** a model testing the new check for a second header, which had caused it. No release had it.

**How it showed.** Tick-box columns held their own heading when ticked. A row of them with no location "seemed to hold another header", and the rest was not read. A row of labels under the header did the same.

**Cause.** Any two cells that equalled headings counted, even in their own columns.

**Fix.** A heading in its own column counts only below the first rows, and only if the location's cells hold two different words, as a header's would.

**Tests.** `RowsTest.aBadRowWhoseTickedBoxesRepeatTheirHeadingsStopsNoOther` and `aRowOfLabelsUnderTheHeaderStopsNoOther`.

**Left.** A short row that is followed by a subtotal is rejected, with the cause, since it looks like a row that a line break has cut.

**Cost.** None.
