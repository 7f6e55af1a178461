# A watch was told `unsubscribed` seconds after its search had expired

**Found by** a tester of streams, whose checker saw it for 1 to 5% of expiries, also with no fault.

**Cause.** An engine knew its last 16,384 expiries only in memory. A snapshot left them out, and a snapshot is also how a copy moves. The manual had admitted it for a restart.

**Fix.** `engine snapshot` 6 has their positions. It is written from format level 4, and only by an engine that knows of an expiry.

**What is left.** No group knows of more than 16,384 expiries. One that was rebuilt from the store knew of none, which [is mended](bug-rebuilt-group-forgets-expiry.md). Some bound there must be: an ended subscription leaves nothing on any disk once it is erased, and its id cannot hold an expiry that may be changed. The stream still ends, and only the reason is the general one.

**Later: a stream that was watching.** A group holds 60,000, and one import can give them all one expiry. Those that a watch had yet to be told of could be pushed out by the rest. They are now kept apart until the watch has gone, which its own heap bounds (`OldExpiriesTest`).

**Why a stream that asks later cannot always be told.** Take n subscriptions that are made alike, so their ids are the same in every case. Each is then either unsubscribed, or given an expiry that passes. Streams that ask afterwards must tell all 2^n cases apart, so the cluster must keep n bits for good, with no subscription alive.
But its memory and disk must follow the live subscriptions, and an ended one is erased.

| Option | Verdict |
|---|---|
| Remember more | It moves the bound, at 44 bytes each in every group |
| A fifth reason, for "it is not known why" | True in every case, but after a rebuild or an upgrade all earlier unsubscribes would get it too, and programs that know four reasons would break. Not built |

**Cost.** Up to 16,384 varints in a group's snapshot: 64 KiB, or 112 KiB after a restore.

**Tests.** Two in `EngineSnapshotTest`. The first failed before the fix.
