# Resuming stored an edited row a second time

**Found by** the model that wrote the [naming of rows by place](resuming-by-place.md), which had caused it. 8cd0e2e gave 409.

**How it showed.** A stored row counted as new after an edit of its location, of a subscription's other columns, or of anything if it was past the 50th at its
location. So did every row when the file gained or lost a column of ids.

**Cause.** An edit was noticed only by meeting the old content under the same name, and these edits change the name.

**Fix.** [A record of the run](resuming-by-record.md). Places, seats and rows that try again are gone.

**Tests.** In `FileImportTest`, from `afterAnEditOfAStoredRowNothingIsStoredUntilItIsUndone` on. That test replaces one which expected a mended row to be stored beside
two edited ones, though nothing showed which of the three was which. The test of an earlier release's name ran as a first run, so it now resumes, and with ids too.

**Cost.** See the decision. A resumed run no longer waits a round trip for each row at a place.
