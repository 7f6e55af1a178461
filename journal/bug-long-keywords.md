# Keywords of many words filled the routers before any subscribe was refused

**Found by** a model reviewing the code against its libraries.

**How it showed.** About 110,000 subscriptions with keywords of 25 words ended both routers of 512 MiB, and again at each restart.

**Cause.** Each phrase was counted as 256 bytes. `Phrases` kept a map entry for each of its words, 16 to 32 bytes each and twice that while the map doubled.

**Fix.** `Phrases` keeps only its filter, and works the marks out again from the phrases when the filter must grow or be cleaned. The table counts each phrase's
bytes and words. Gateways charge subscribes at a router's price until the routers have counted them. A rebuild counts its phrases too. The same load is now
refused at 106,000.

**Tests.** `TableHeapTest` holds the count against the collector's. `RoomGateTest.longKeywordsAreChargedUntilTheRoutersHaveCountedThem`.

**Cost.** Making the filter anew reads every phrase, and holds the router's loop meanwhile. That was not measured.
