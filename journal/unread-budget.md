# Past the budget for unread events, close rather than wait

A stream whose next event finds no room could wait for some. That lost for three reasons, none of them measured:

- A waiting stream is not writable, and so is excused from the proof of freshness. A fast reader would be stale on a gateway that says `healthy`.
- Delivery drops the results of streams that are not writable, and asks again when they are. By then the room has gone to another, unless it is reserved, which needs a time limit of its own.
- 10,000 stalled readers ahead in the queue would each hold their room for a second.

A closed client knows, and may go to another gateway. The newcomer is closed, and not the oldest holder, so that those who have room finish and a crowd gets through in turns.

Small writes, up to 8 KiB, always pass, so ordinary streams and reads go on. A connection holds at most 12 KiB that way, of the 32 KiB that the limit on connections allows it.
