# An `EventSource` on `/v1/changes` got every match again, or was closed for good

**Found by** the author of runs, who wrote the first half down as a limit, and a tester of the clients, who restarted a cluster under a reader.

**Cause.** An `EventSource` comes back with its first URL and its last id. After any election, the run in that URL is too old for the id, so it got all matches again. With no run in the URL it could
miss matches after a return to old disks. And a gateway that had not heard from the log answered 503, which ends an `EventSource`.

**Fix.** Each event is followed by a block with only `id: POSITION.RUN`. By the HTML standard that sets the last id and fires no event, so each event's own id is still a number. Only requests with
`Accept: text/event-stream` or `Last-Event-ID` get the blocks, and only at format level 2, since a gateway of 0.4.0 would answer such an id with 400. The same requests get `retry:` in place of 429 and 503.

| not built | why |
|---|---|
| The run in each event's `id:` | Both clients of 0.4.0, and any program that follows its manual, take that for a number |
| Ignore the URL's run beside `Last-Event-ID` | A return to old disks looks just like an election, and the reader would miss matches |
| A block only after each `progress` | A connection is mostly cut within a round |
| `retry:` for every request | Programs would lose the status and its reason |

**Tests.** The three of `LostHistoryTest` that begin with `anEventSource`.

**Cost.** About 60 bytes an event, for those readers alone. A connection that is cut between an event and its block resumes with the URL's run, as before. So does a library that keeps only the ids of events with data.
A program that sends one of the two headers, and takes every `id:` line for a number even outside an event, must drop the header or keep the id as text.
