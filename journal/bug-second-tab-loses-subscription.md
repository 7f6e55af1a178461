# A slow second tab made the live page forget its new subscription

**Found by** a model testing the page in Chromium: in 2 of 10 edits with the other tab's processor throttled, and in 3 of 3 with that tab busy.

**Cause.** An edit stores the new subscription and ends the old one. The other tab could hear of that end before its copy of local storage had the new one. It saw the old id under the one key, and removed the key.
I had taken a read and a removal in one task for atomic, but each tab has a copy of the storage.

**Fix.** Each subscription has a key of its own, so a removal can only take the one that it means. The newest is shown. If two tabs replace one at the same moment, the older is ended at the next look, where it used to be orphaned.

**Rejected.** Letting the tab that still shows the subscription write it back fails if that tab has closed, and revives one that Stop has ended. Leaving the key until the next visit keeps a pin that the user wanted gone.

**Test.** "loses no subscription to a tab that hears of the last one's end too late" in `page-faults.test.js`, in Chromium. It gives the page a stale copy of the storage, so it needs no race. It failed first.

**Cost.** None.
