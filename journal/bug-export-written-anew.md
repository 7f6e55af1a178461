# An export that was written anew during its load withdrew its own listings

**Found by** a tester of imports.

**How it showed.** The next `exporter > listings.csv` began while the file was being sent. The load said `1 changed, 191 unchanged, 39,808 withdrawn`, and exited with 0.

**Cause.** The file was checked in one pass and sent in another, and nothing tied the two. An early end was taken for the real one.

**Fix.** `--replace` reads a copy. Other imports could send half a row in the same way, but need no writable folder if their rows have ids. So `FixedBytes` keeps a checksum of each 64 KiB, and fails before it gives any of a block that has changed.
One checksum of the whole file would fail only after the wrong rows had been sent. A file whose size or time changes during its check is refused, since its writer has not ended.

**Tests.** `LoadPlanTest.anExportThatIsWrittenAnewDuringItsLoadIsLoadedAsItWas` and `aFileThatChangesAfterItWasOpenedIsNeverReadInItsNewForm`.

**Cost.** `--replace` needs room for the file in `--runs`.
