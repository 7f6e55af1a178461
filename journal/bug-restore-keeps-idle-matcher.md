# A restored cluster waited for a matcher that the backup did not name

**Found by** a model testing suspected losses.

**How it showed.** A matcher was drained when the backup was taken, so `restore` accepted a cluster file without it. The new cluster then said "matcher-3 is down" for good.

**Cause.** The manifest names only holders, but the restored plan keeps every matcher, with no address and no drain.

**Fix.** The planner removes a matcher that has no address and holds nothing, unless its host is needed to keep copies apart. If it starts after all, it joins as any new node.

**Wrong guess.** I first meant to remove it in the restore's own entry. That entry is replayed by later builds, and runs before it names its rules, so a log that 8cd0e2e had
restored would have forked. Naming all matchers in the manifest would not have helped the backups that exist.

**Tests.** `LeadTest.aRestoredMatcherThatHoldsNothingIsNotWaitedFor`, and `aRestoredMatcherStaysIfItsHostIsNeeded` for the exception.

**Cost.** None.
