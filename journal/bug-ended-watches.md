# Watches that had ended stayed in the gateway's heap, uncounted

**Found by** a model testing the gateway and its streams.

**How it showed.** The 16th stream of 100,000 ids, all but one of them ended, killed a gateway of 256 MiB.

**Cause.** An ended watch gave its place back, but its id, its key and its slots in several arrays stayed until the stream closed.

**Fix.** The id and the key go with the `end` event. The slots, about 50 bytes by reckoning against 300 for a live watch, count as a sixth of a place. A stream that has finished or was refused
drops all of this at once, since its reader may never take the last bytes.

**Test.** `RoomTest.endedWatchesKeepPartOfTheirPlacesUntilTheirStreamCloses`.

**Cost.** The figure `watches` of a gateway includes those sixths, and old wide streams leave less room for new ones.
