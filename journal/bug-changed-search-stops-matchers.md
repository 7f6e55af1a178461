# One changed search ended every matcher, at each start

**Found by** two testers, one of the operator's procedures and one with a checker of histories. Neither had aimed at it.

**How it showed.** After a forced recovery, or a restart of matchers that had been rebuilt while no router was up, every holder of a changed search exited with 70: `IllegalArgumentException: 295 > 110`. In the last two cases it did so again at each start. A respelling after an upgrade writes the same kind of record, so no user need have changed anything.

**Cause.** `BodyCheck` compares a matcher's newest records with the log's, and took each for a post or a subscribe. Since 0.6.0 a matcher keeps revisions too. Read as a subscribe, a revision has two bytes of its subscription's position where the length of the words should be. That length lay inside the record only while positions were under about 20,000, as in all tests. Leaps did not help the tests that have them, since those change no search.

**Fix.** A revision is compared whole, since nobody shortens it. Two changes go for the kind of mistake:

- The kinds were bytes, and code that sorted records by them had a `default` or an `else`. They are now the enum `RecordKind`, and each place that can meet any record switches over it with no default. A new kind does not compile until the log, the routers, the engine, the rebuild, the store, the feed's JSON and this check have each been told what to do.
- `Records.wordsFrom` and `Records.group` now throw for a kind that has no words or no group. So such a misreading fails at any position, and not only at large ones.

Reading all of those places again turned up no other that mistook a revision, apart from the [restore's salvage](bug-restore-splits-changed-search.md).

**Cost.** A kind is looked up in a table of 256 entries, where it was masked.

**Tests.** `ChangedSearchesTest` changes a search past position 32,768 and forces a recovery. Without the fix it fails with `150 > 73`. `LargePositionsTest` runs whole seeds, with and without a store, at positions past 2^44. It found nothing more.
