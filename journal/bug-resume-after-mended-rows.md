# Resuming doubled and skipped rows after a row was deleted or split

**Found by** a model testing the clients. After a rejected row was deleted, `--resume` stored the next row again and gave 409 for the rest.

**Cause.** A row was named by the run and its number.

**Fix.** It is [named by its place](resuming-by-place.md). The run's name is also printed before the first row is sent, since a kill lost
it. Ids are printed by a thread of their own, since on a slow pipe each waited for the next row.

**Tests.** In `FileImportTest`, whose stand-in now answers 409: `aResumedRunStoresEachRowOnceAfterRowsAreDeletedAddedOrMoved`,
`aStoredRowThatWasEditedIsRefusedAndNotStoredAgain` and `theNameAndAnIdArePrintedWhileTheInputIsStillOpen`.

**Left.** A stored row whose location is edited is stored again, where it used to get 409. So is an edited row past the 50th at one place.

**Cost.** The command parses each such row once more, and keeps 16 to 32 bytes for each place. A resumed run stores rows in another order
than the file's, and waits up to 50 round trips for a crowded place, or about 1,300 if its rows were reordered. On three cores shared with
the cluster, resuming 100,000 rows took 13 s, and 4,000 shuffled rows at 60 places took 72 s.
