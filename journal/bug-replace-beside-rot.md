# A replaced log node fetched for ever from a rotten follower

Found by a model testing the log.

**How it showed.** The new node fetched the whole feed and deleted it again, 226 times in 75 s, and never asked the sound leader.

**Cause.** It took damage in a copy for a sign that its own files were of another feed. Deleting them also reset the count of attempts, so the leader's turn never came.

**Fix.** A damaged copy is [mended frame by frame](log-mending.md) from any node, the leader included. A backup checks what each round brought, cuts off what is damaged, and asks the next
source. A source whose disk hangs is left after 30 s.

**Tests.** `RotTest.anEmptyNodeIsFilledThoughEachSourceHasRotThatItHasNotSeen` and `BackupTest.itTakesFromAnotherSourceWhatIsRottenOnOne`. The first passed on the faulty
code until its feed was made to grow, since an idle node's scan found the rot in time, and until the follower came before the leader. No test covers the 30 s.

**Cost.** A backup reads what it fetches once more. Not measured.
