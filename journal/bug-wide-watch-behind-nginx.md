# A wide watch fails behind a default nginx (open)

**Found by** a model testing the clients. With 30,000 ids both clients failed at once, with only "HTTP status 413".

**Cause.** All ids go into one request, at 47 bytes each, and nginx takes 1 MiB.

**Not fixed.** Three ways were thought through, and none was built. Ids are encrypted, so compression cannot bring 100,000 down to 10 bytes each. Several streams
behind one listener need not ever have a progress at the same position, so they cannot promise that every result is exact as of one position that never falls.
Sending the ids in pieces needs a new call, and state that ties several requests to one gateway. The error now names the setting, and so does the manual.

**Test.** `nginx.test.js`, "the widest watch gets through", marked todo.
