# Resuming an earlier release's run stored a row twice

**Found by** a model testing the new reader of tables, which had caused it. No release had it.

**Cause.** An earlier release's run was still resumed by row number, but titles and second headers are now counted otherwise.

**Fix.** Such a name is refused before anything is sent, and the message says to use the command that began the run. That command works against an upgraded cluster. To count as it did would have meant keeping its reader.

**Test.** `FileImportTest.aRunThatAnEarlierReleaseNamedIsRefusedSinceRowsAreCountedOtherwise`.

**Cost.** A step in the upgrade, for an import that is half done.
