# A reader that was behind was judged by a later version of a search

**Found by** a review of the promises: the guarantees said that no alert is missed or false, and the page on alerts allowed both. A tester of alerts then showed that the answer even depended on who else was reading,
since a live pass still had frames from before a pause.

**How it showed.** A post matches a search for `red`, and the search is then changed to `blue`. A reader that comes a minute later lacks that alert, and gets one for an earlier blue post instead. A pause or an end dropped all unsent alerts. No 410 told of either.

**Cause.** The index had only each search's latest version, and the store dropped the one before within minutes.

## Where to keep the old versions

Only the last was built. The others were weighed against the code.

| Option | Verdict |
|---|---|
| Judge a version only from its own position | No alert is false, but one that both versions would give is lost too |
| The revision or the unsubscribe repeats the old version, as a remove does | An unsubscribe would need a lookup, and so the store. And a late pass must read the feed to its end before its first alert |
| Only on the heap | Each restart, even one in turn, forgets them |
| A file of their own beside the checkpoint | It needs its own checksums, fetching, backup and erasure |
| Their records in the checkpoint | Up to a third of the heap is copied three times at each checkpoint |
| A new doc at the position of the end | A mend borrows records from the feed by position, and would get another one |
| **The old doc stays in its segment, held back from ageing, and the checkpoint lists it** | Chosen. 16 bytes in the checkpoint for each. Fetching, backups, merges and checksums needed nothing new |

Erasure still holds. A former search goes when the log trims its end, and at the latest after half of `erase_seconds`. One ageing, one rewrite and one checkpoint then take at most three eighths more.

## What cannot be bounded

A reader may come back at any position in the last day, and nothing registers readers. So every version of that day may be needed, and their number follows the rate of changes, not the live searches.
Finding alerts needs them indexed in memory: to read them from the disk for each step of a pass would be slower than the feed. With a bounded heap, one of three things must give.

| When they do not fit | Verdict |
|---|---|
| Judge by the next version, as before | A silent miss again |
| Refuse new searches until the old ones are a day old | Nothing is lost, but whoever deletes a mistaken import cannot load the right one for a day, even with no reader behind |
| **Forget the oldest, warn, and answer 410 to a reader from before** | Chosen. It is what the log does when its disk is short. It harms only if the heap is full and a reader is away |

For a reader that is connected, the second rule holds: its versions count against the room, so new searches wait.
An index on the disk by term, box and time would lift the limit. It was not tried.

## Cost

- A pause no longer drops a broad search's backlog. It only stops it from growing.
- A former search takes about 430 bytes of heap, out of the room that live ones leave. A live one takes 16 more than before.
- If they overflow, an absent reader gets 410 where it used to get the alerts of the searches that had not changed.
- The log keeps a day of feed for a day after the last search has ended.
- A copy that has lost a held record to damage, and was mended, cannot serve the readers from before. Another copy does, unless all were damaged.
- Finding takes about 14 µs a post, where 0.6.0 took 12.2: `bench alert-index --searches 800000`, one run of each side by side on crowded cores. Rendering, which did not change, was 12% slower in that run too.
- The old rule holds for the changes that a copy applied under 0.6.0, which kept nothing of them.

## Before the finalize

At first all this waited for format level 4, so an operator who tried the new release for a week kept the bug for that week. It need not wait. The list is at the checkpoint's end, where 0.6.0 stops reading, in a file and in a fetch alike. That release ages the held docs like any others, and its next checkpoint says that none was kept, which is true.
A gateway of 0.6.0 hears of a horizon in the words for a trimmed feed. Copies of the two releases may give a late reader different alerts, but those of 0.6.0 were wrong anyway.

For the changes before that, only a 410 to every reader that is behind would be exact, since an unsubscribe has left no trace. That loses all their other alerts too, so it was not done.

## Wrong guesses

- I meant to read whether a version alerts from the table of ids, so that a damaged record would not matter. A tail scans all its docs for that.
- I first counted a term's tree as live while only former searches had it. After a mass delete of searches with many terms, the room would never have come back.

**Tests.** `FormerSearchesTest`. The simulation's `AlertReader` now accepts only the version of the post's time, and excuses no search that has ended.
