# A load withdrew listings whose rows it had misread

**Found by** a tester of imports.

**How it showed.** An API's error, `{"id":"unauthorized",…}`, withdrew 200 of 200 listings, as did ids that a spreadsheet had saved as `4.00638E+12`. An id of `#N/A`, an expiry of `0001-01-01`, and an expired row above a running one each withdrew their listing.

**Cause.** Any text was an id, a rejected row counted as a row, any past time was an expiry, and each row was acted on before the next was read.

**Fix.**

- A file with no good row, or with a row whose id is unknown, is refused before any write.
- `Ids` knows the marks and the forms that show by themselves. `0071` saved as `71`, or 19 digits rounded to 15, do not. For each id that is gone, the plan therefore looks for what such programs would have made of it.
  `71.0` is not read as `71`: posts that 0.4.0 stored under the first would all be withdrawn, and alert again under the second.
- The days on which programs' clocks begin mean never. Another time before 1971 is rejected, since a spreadsheet reads `1/31/30` as 1930.
- An id is withdrawn for its expiry only if all its rows have expired.
- Two stray quotes could swallow the rows between them in a table with semicolons or commas, as had been fixed for tabs and bars. There the enclosed lines must have degrees with decimals, so a text with a line of sizes is still read.

**Tests.** `LoadPlanTest.aMangledIdIsNoId`, `anErrorMessageIsNoExportNorTheEndOfOne` and `aRunningRowWinsOverAnExpiredOneWithItsId`; `ListingColumnsTest.aTimeThatMeansNeverIsNoExpiry`; `RowsTest.noPartOfARowThatIsCutOrEnclosesOthersIsRead`.

**A wrong guess.** The search for mangled forms first refused the mended export too, since `71` is what a spreadsheet makes of `71.0`.

**Cost.** A site whose ids really look like these needs `--ids text`.
