# A gzip file that was cut in a later member's header imported with status 0

**Found by** a model testing the clients. Files joined with `cat`, and those of `bgzip`, have several members.

**Cause.** The JDK's `GZIPInputStream` takes any failure to read a further header for the end of the file, an error of the disk included.

**The same kind.** gzip's checksum comes last, so a damaged file's wrong rows were stored before the error.

**Fix.** `WholeGzip` requires the input to end at the last trailer. A named file is read through once before any row is sent. Commons Compress has such a reader,
but would have added two libraries for one comparison.

**Tests.** `RowsTest.gzipThatIsCutAnywhereInALaterMemberIsRefused`, and `FileImportTest.noRowOfADamagedGzipFileIsSent`.

**Cost.** A gzip file is unpacked twice. One with padding after its end is refused.

**Left.** A cut exactly between two members leaves a valid file, which a nightly load [now doubts](bug-gzip-cut-between-members.md). A pipe cannot be read twice, so its damage shows only after its rows are sent.
