# Half a row was stored when a pipe's writer died

**Found by** a model testing the clients. Ctrl-C on `export | nearwatch post -` stored `13.405` as longitude 1 in about one try of ten.

**Cause.** The end of the input was taken for the end of a row. Stopping the reader at the signal would not do, since the writer can die alone.

**Fix.** On anything but a regular file, a table's last row must end with a line break, or it is rejected. JSON and gzip show their own ends.

**Test.** `RowsTest.aPipeThatEndsInsideARowLosesOnlyThatRow`, which needs no race.

**Cost.** Piping a whole table that has no last line break now rejects its last row. The message says what to do.
