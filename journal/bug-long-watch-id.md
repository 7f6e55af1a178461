# One watch with an overlong id killed a gateway of 128 MiB

**Found by** a model testing the gateway and its streams.

**How it showed.** A body of 16 MiB that was nearly all one id got no answer, and the gateway ran out of heap.

**Cause.** The body was decoded whole, and the id was copied again before its length was looked at. The message for malformed JSON made two more copies, only to count the bytes before the mistake.

**Fix.** The parser takes no string longer than a write, a body longer than that is decoded in pieces, and offsets are counted in the body itself.

**What failed.** The limit on strings alone. For a string or a name with an escape, Jackson copies all that it has in view before it checks.

**Test.** `WatchRequestTest.aHugeValueIsRefusedWithoutBeingCopied` counts the bytes allocated for nine shapes.

**Cost.** None known. Not timed.
