# Erasing removed posts in a stated time

**Problem.** Only the store had a limit on how long it kept a removed post, 13 hours. Everything else went by bytes, so a quiet site kept the text for ever.

| place | why the text stayed | now, with `erase_seconds` as T and a step of T/16 |
|---|---|---|
| The feed | It was trimmed only after `retention_bytes` | A segment ends with each step, and goes once that is T/2 old and no holder needs it |
| The feed's last segment | It is never trimmed, and a remove repeats its post's words | The store writes a sweep of nothing after a step of rest, and its note begins a new segment |
| Raft's log | Only whole segments go, and an idle log takes over two hours to fill one of 8 MiB | A segment is no larger than half a step of empty entries, which came to 1.0 KB a second. The default size is unchanged |
| Matchers' bodies | A file was rewritten only at 40% garbage | One round in each T/4 rewrites every file with any |
| Store's segments | A fixed 12 hours | T/4 |

Two guesses were wrong. Idle holders needed no new checkpoint, since a removal moves the feed and every copy then saves once; their period is only capped at a step. And Raft has no snapshot with content.

**Options.** Only the chosen ones were built.

- *A log that can trim its last segment.* The end of a series, the check of a checkpoint against its files, and the deletion of trimmed files all rest on there being one. A note needs no new format and no new rule.
- *The leader writes the note.* It knows the last tick's age across restarts. But a log that starts on old disks would then give out a position before any holder could say that it is short. A store's copy writes only while it is live.
- *Ages from a timer on each log node.* Every restart would begin them again, and nodes would end their segments at different ticks. The ticks have the leader's time, so a start reads the first frame of each old segment instead.
- *A matcher notes which bodies were removed.* It does not hear the remove of a post that has already been pushed out of its results, so any garbage may be a removed post.

**Costs.** A busy matcher rewrites nearly all its bodies once a day, and once 3 to 6 hours after a start, since its files have no dates. That has not been timed under load. `/v1/feed` reaches back two days at most, which is why T is four days
and not one: a reader may be down for a weekend. A leader whose clock is days wrong trims feed that readers could have had, though none that a holder needs.

The notes brought a fault of their own. A reader that polls a resting feed from its last shown position would get 410 once the notes after that were trimmed, though it had missed nothing. An empty page now has `Nearwatch-After`.

**Checks.** `ErasureTest` searches every simulated disk for a marker. With the note, the matchers' round and the store's new limit taken out, it finds the marker on all three roles.

On real processes (`up --stores 2 --matchers 2 --set erase_seconds=300`), one of 16 posts had the marker in its id, text, data and attributes. Nobody wrote after its withdrawal, and the whole folder was searched every 4 s.

| the marker left | after |
|---|---|
| both stores | 37 s |
| both matchers | 81 s |
| Raft's files | 145 s |
| the feed, and so the folder | 173 s |

The other 15 posts stayed in the result. Raft packs only entries over 400 KB, so the marker was plain there, and the segment that had it was deleted whole.
