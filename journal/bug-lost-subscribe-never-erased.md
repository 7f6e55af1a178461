# A subscription that a forced recovery had lost was never erased

**Found by** a tester of the operator's tools, on real processes.

**How it showed.** It read as 410 and was not listed, so nobody could end it. Its owner and keywords stayed in every store node's segments past `erase_seconds`, and went into new backups.

**Cause.** The store only hid it, in case the recovery was taken back. But [kept folders](kept-folders.md) now serve for that.

**Fix.** A copy removes the subscribes in each gap that it has crossed. Copies hear of a gap at different positions, so one notes no digest while it may still have such a subscribe. Otherwise they would take each other for odd.

**Test.** `LeapTest.aSubscribeThatTheLogHasLostIsNotListed`, in the store.

**Cost.** None but that it waits for `finalize`.
