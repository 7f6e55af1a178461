# No option loaded ordinary dates

**Found by** a tester of imports.

**How it showed.** Every row with an `expires_at` of `31.01.2099`, `1/31/2099` or seconds since 1970 was rejected, and only rewriting the file helped.

**Cause.** One pattern, for ISO 8601.

**Fix.** `Times` reads what can be read in one way only, and names `--dates` or `--zone` for the rest.

Each date is judged by itself. Taking the order from the file's other rows would spare an option, but a file could then load on one night and not the next, and a spreadsheet in the wrong locale converts only the dates that it can.
A small number may be a lifetime, so it is not taken for a time in 1970, which would withdraw the listing.

**Test.** `ListingColumnsTest.anExpiryIsReadAsDatabasesWriteIt`.

**Cost.** None. Months' names are read only in English.

**The fix had a bug**, which its tester found: the `AM` of `America/New_York` was taken for the morning.
