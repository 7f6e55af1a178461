# One unreadable sector took a log node out for good

Found by a model testing the log.

**How it showed.** The node read the sector ten times a second, and `problems` said only that it was catching up.

**Cause.** Only wrong bytes counted as damage when a ledger was opened. A failed read counted as passing, and a copy went by the files' lengths.

**Fix.** A frame that cannot be read is [mended](log-mending.md) like one that is wrong. That gives nothing up, so it does no harm if the error passes. An unreadable `feed.checkpoint` is
replaced by a copy.

Raft's files cannot be mended in that way, and there the mistake was the opposite too: Ratis's reader takes a failed read for the end of the log, so a passing error cut it. Now a failed read of
a segment, of `raft.peer` or of the members counts as damage only from the third try on, and only while another node leads or both answer with a log.

**Tests.** `RotTest.anUnreadableSectorIsReplaced`, `anUnreadableCheckpointIsReplaced`, and `ReturnTest.aPeerFileThatCannotBeReadIsGivenUpOnlyOnceTheOthersHaveTheLog`. No test fails a read of a Raft segment.

**Cost.** Two nodes with unreadable Raft files wait for an operator, where they used to cut their logs.
