# A watch was told `unsubscribed` seconds after its search had expired

**Found by** a tester of streams, whose checker saw it for 1 to 5% of expiries, also with no fault.

**Cause.** An engine knew its last 16,384 expiries only in memory. A snapshot left them out, and a snapshot is also how a copy moves. The manual had admitted it for a restart.

**Fix.** `engine snapshot` 6 has their positions. It is written from format level 4, and only by an engine that knows of an expiry.

**What is left.** A group that is rebuilt from the store knows of no earlier expiry, and none knows of more than 16,384. Some bound there must be: an ended subscription leaves nothing on any disk once it is erased, and its id cannot hold an expiry that may be changed. The stream still ends, and only the reason is the general one.

**Cost.** Up to 16,384 varints in a group's snapshot: 64 KiB, or 112 KiB after a restore.

**Tests.** Two in `EngineSnapshotTest`. The first failed before the fix.
