# A reader of changes could miss a match after a restore

**Found by** a model testing the clients, by reading the code. It was not staged on real processes.

**Cause.** When rounds do not end, the `id:` of a change is a position `K` that all groups have passed, though their results were read at later aims. A match from before `K` that a later post had pushed out is rightly not sent.
If a restore or a forced recovery then loses that post but keeps `K`, the match is back, and a reader that resumes from `K` never gets it. A `progress` is safe, since nothing before it was read at a later position.

**Fix.** Such an `id:` is rounded down to a number that leaves 677 when divided by 1,024. A lower position is always safe. A stream that resumes from such a number, from before a loss, gets all matches, as one from a lost position does.

| not built | why |
|---|---|
| Send all matches for any position before a loss | Nearly every reader is a little behind at a forced recovery, and each would be told of all old matches again |
| An `id:` of two positions | It is exact, but readers store a number, and the Java client hands them one |
| The last `progress` as the `id:` | A [slow reader](bug-changes-slow-reader.md) would again have nothing to resume from |

**Tests.** `ChangeStreamTest.aPositionFromAnUnfinishedRoundIsNotTrustedAfterALoss`, which failed first, and `aProgressFromBeforeALossIsStillTrusted`. They check where the stream starts, and do not replay the missed match.

**Cost.** A slow reader's `id:` is up to 1,023 positions older. After a loss, one reader in 1,024 whose `progress` was sound gets all matches again.
