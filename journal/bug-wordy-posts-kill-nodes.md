# Long posts ended matchers that were far from full

**Found by** a model testing matching and routing.

**How it showed.** One batch of 1,000 posts with 3,700 subscribed words each ended matchers of 256 MiB with `OutOfMemoryError`, again at each restart.

**Cause.** A step unpacked the picks of all its copies at once, into lists that never shrank. Besides, a window of 64 asks was sized by earlier messages, and
all 64 could be answered with megabytes each.

**Fix.** A step unpacks one copy's picks at a time, into one list. Ticks with very many terms go [whole](whole-ticks.md). A matcher keeps at most 32 MiB of
messages that it cannot apply yet, and asks for the others again.

**Tests.** `HeavyTickTest`: the size of a batch, and a held matcher's window. No unit test weighs the picks; real matchers of 256 MiB now live through the batch.

**Cost.** Messages that find no room are sent twice. One more reading of the clock for each copy in a step. Neither was measured.
