# A test of allocation counted the loading of classes

**Found by** a whole run of the tests. `WatchRequestTest.aHugeValueIsRefusedWithoutBeingCopied` measured 8,430,384 bytes
against its limit of 8,388,632, which is the body's length. That looked like one copy of the body, and was not.

**Cause.** A new test class had moved it to another job, where it was the first to parse JSON. Run alone, its first case
allocated 7.8 MB and the others under 0.1 MB, so the cost was that of loading classes.

**Fix.** The test first has a value of 100,000 letters refused. Its limit is the same, and every case now allocates under
0.1 MB. Since jobs are made of five neighbouring classes, adding a class can change what runs before any other.
