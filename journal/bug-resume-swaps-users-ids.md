# A resumed import gave one user another user's subscription

**Found by** a model testing the [naming of rows by place](resuming-by-place.md), which had caused it. No release had it.

**How it showed.** Three users had the same search, and the first row was rejected and then mended. The resumed run printed the second user's id for the first, with exit 0.

**Cause.** A seat belonged to whichever row was its duplicate. A subscription's other columns are not sent, so equal searches could answer for each other.

**Fix.** The values of those columns are part of the row's place.

**Rejected.** To use them only among equal searches needs the first run to know of rows that are mended later.

**Test.** `FileImportTest.aResumedRunGivesEachUserOfEqualSearchesTheIdThatTheyHad`.

**Cost.** A stored row whose other columns are edited, or rewritten by a spreadsheet, is subscribed again. That can be undone, and a shared id cannot.
