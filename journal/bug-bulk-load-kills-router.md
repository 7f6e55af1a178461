# A bulk load ended a router that still reported room

**Found by** a model testing matching and routing.

**How it showed.** A router of 128 MiB ran out of heap in a load of plain keywords, with 11 to 16 MiB of room left.

**Cause.** A box was counted as 16 bytes, though lists grow in blocks of 32 places. The note of which subscribe widened each box was not counted, and with no
posts it was never dropped. Kept ticks took a quarter of the heap whatever the table took, and a filling router's queue 55 MB whatever the heap.

**Fix.** The table adds up its arrays, its notes and the terms that wait. A source sends an empty narrowing after 256 subscribes, which ends the notes. Kept
ticks give way to the table, and the queue is sized by the heap. The same load is now refused at 726,000.

**Tests.** `TableHeapTest.wordsThatAboutTenGroupsHave`, `HeavyTickTest.withNoPostsARouterForgetsWhichSubscribesWidenedItsBoxes`.

**Cost.** A router with a large table keeps fewer ticks. In `bench routing`, the 41 million boxes of 40 million modelled subscriptions count as 680 MB and hold 684 MB. The advised 4 GiB machine has room for 1,400 MB.

**Left.** Splits add boxes with no subscribe to refuse. The other half of the heap is the only slack for that. The keywords that wait while old copies replay are [bounded now](bug-replay-fills-router.md).
