# Resuming an import from a record of the run

**Problem.** The log can only say "stored", "the same" or "other content" about a name that it is sent, and asking stores. So a command without state cannot learn that
a stored row is no longer in the file. But that is the only sign that a row which looks new may be an edited one. [Naming rows by place](resuming-by-place.md)
found it out for one place at a time, and so missed [every edit that changes the place](bug-resume-edited-row.md).

**Decision.** The command writes a hash of each row to a file, and syncs it, before it sends the row. The row is named after its index there. One rule then
decides: a row that is not in the record is sent only when all that are have been found in the file.

| option | why not |
|---|---|
| One place for all rows | A round trip for each row, since a try on the next seat may store |
| Refuse only the new rows that stand where a missing one stood | A file sorted by location moves the row that is edited |
| Keep the acknowledgements too, and do not send those rows again | It would outlast the retry window, but skip rows in silence after a restore or on another cluster |
| Keep the record under the home folder | Service accounts often have none. `/var/tmp` outlasts a reboot |

None of these was built.

**What failed.** At first, rows with an id were left out of the record. A model testing it showed that they were then new at every resume, so that those past the 100,000
that may be held were never sent, and that they were stored again once their column was dropped. They are now recorded by their id (`FileImportTest.rowsThatGainOrLoseTheirIdsAreNotStoredAgain`).

**Cost.** A run is resumed only where its record is, and a file without ids needs a writable folder. After one stored row is edited or deleted, all new rows are
refused, where only those at its place were. A run resumed after the retry window still stores its rows again.
