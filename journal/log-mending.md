# Mending the feed's files frame by frame

Two nodes' segments of one name have the same frames at the same offsets, and each frame has a checksum. So a file can be put together from several damaged copies.

| Option | Why it lost |
|---|---|
| Overwrite the bad frame in place | Part of an unreadable sector cannot be overwritten, and a torn write could hurt the sound frames beside it |
| Let a damaged node describe its last checkpoint, and copy that | A copy of one side of a dispute would seem to settle it. Each node keeps its own state instead, and borrows only frames |
| Check frames at the source during every copy | A copy resumes at any byte, so the source would have to find the frames' edges. The copier checks everything anyway |
| Mend a running ledger without closing it | Better for availability, but a second way through the most delicate class |

A node first tries to copy another's state, as before. Only if neither gives one does it mend its own checkpoint. A running node that finds damage writes a checkpoint
before it closes its ledger, so that this needs no entry to be applied again. After a failed sync it cannot, and must restart Raft, which needs both other nodes at the
gate. So it goes back only once both have been reached and have refused.

Files that were begun from another feed used to be deleted after two failures at one point. That could not tell a foreign file from a rotten source. Now they are
written anew with the source's frames first, and the rule is gone.
