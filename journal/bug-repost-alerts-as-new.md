# A `POST` that replaces a post has the cause `new` (open)

**Found by** a tester of edits.

**How it showed.** The feed removes the old post as `replaced`, but `/v1/changes` gives the new one as `new`, so the manual's notifier calls an edit a new listing.

**Cause.** `Editor.edit` marks a put as replacing, and `Editor.repost` does not.

**Not tried.** The mark changes the record, and a `POST`'s retry must be recognised as equal although it finds other posts live. That has to be checked first. A post whose shard is silent could not get the mark at all.

**Test.** `ExpiredPostsTest.aPostThatReusesALiveIdCountsAsAnEdit` is expected to fail.
