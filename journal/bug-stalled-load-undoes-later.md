# A load that stalled undid a later one

**Found by** a tester of imports.

**How it showed.** Tuesday's `post --replace` was frozen after its first line, and thawed once Wednesday's had succeeded. Nearly all listings had Tuesday's prices again, a sold one was live, and both loads exited with 0.

**Cause.** Nothing told the cluster that Tuesday's load had been replaced.

**Fix.** A load claims its source in the log, and writes under that claim. A lock file would not reach another machine, nor a batch that a proxy holds, and a frozen load would keep it.

It claims before it opens the file. If it claimed after its plan, a load that froze while planning would claim last, and win. The price is that a load which is then refused has still stopped one that was running.
A live feed on a pipe claims nothing unless it is given a `--source`, or each nightly load would end it.

**Tests.** `ListingsIT`, and `LoadPlanTest.aLoadClaimsItsTokensSourceOrTheNamedOneAndSaysIfItCannot`.

**Cost.** Two calls for each load. Loads of different exports that run at once with one token need `--source`.

**Left.** The load that begins last wins, even if it is given the older file. No load can tell. Take two sites that run the same commands on the same bytes at the same times. At one, the second file is a stale export. At the other, the prices really have gone back, and the withdrawn listing is for sale again. The right outcomes differ, and only the rows' age could decide, which the file does not hold. Its time of change is no substitute: a slow export reads first and ends last, and a download has the time of the download. So the manual tells the caller to load only the newest.

**A tester of the fix** showed that it is really the load that the cluster answers last: one that waited on a paused gateway claimed after its successor had ended. See [that bug](bug-older-load-claims-last.md).
