# A nightly load left sold listings live

**Found by** a tester of imports.

**How it showed.** One row with `"location": {"city": "Berlin"}` stopped all withdrawals, and in the previous export hid its own id for good. A new column made last night's export unreadable.
After the manual's "keep the same `--previous`", a listing that only the failed night had put was never withdrawn.

**Cause.** A rejected row's id was known only if the failure came late enough. The previous export was read with all of tonight's columns. A night that could withdraw nothing still put its rows.

**Fix.** The id of a bad row is read by itself, whatever failed. Of an earlier export only ids and locations are read, and the ids as they stand, since 0.4.0 may have stored a post as `#N/A`.
A night in doubt writes nothing. That is not enough, since an outage stops a load halfway too. So `--previous` may be repeated, and [a ledger](import-plans-first.md) keeps track by itself.

**Tests.** `NightsTest`; `LoadPlanTest.aRowWithABadLocationStillShowsItsId` and `thePreviousExportNeedsNeitherTodaysColumnsNorItsOwnOptions`.

**Cost.** A row with no id now holds up that night's new listings too.

**A tester of the fix** found three more. An expired row whose sale had blanked its location was rejected, and stayed; now only its id and expiry are read. A live feed rejected later edits of an id, by a rule that is meant for one export (`LoadPlanTest.anExpiredRowNeedsNoOtherGoodValue` and `aLiveFeedEditsAndSellsWhatItHasListed`).
The third was that [a restore brought back listings](bug-restore-revives-sold-listings.md) which the ledger had forgotten.
