# After an outage of the store, streams get posts that have expired (open)

**Found by** a tester of streams, after [recalls](a-store-with-a-past.md) were built.

**How it showed.** The store came back to a backlog of expiries. `/v1/changes` then added posts 19 s after their expiry, and once after a restore.

**What failed.** The tester blamed a recall that is refused until the sweep, and then asked again. Recalls now name no overdue post. But the outage still gave 20 expired matches, on a watch and on the changes, the first 11 s late and
with the cause `moved_up`. So that fix is incomplete, or there is a second cause. It was not traced, and has no test yet.
