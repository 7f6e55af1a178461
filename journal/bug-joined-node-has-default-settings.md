# A node that joined with `--log` ran on the default settings

**Found by** a tester, from the code.

**How it showed.** Such a gateway ignored `require_seen`. By the same cause it gave its posts no lifetime, and such a matcher or store node erased after four days, whatever the cluster had set.

**Cause.** Settings came only from the cluster file, and `--log` stands in its place.

**Fix.** Log nodes report the settings of their file among their figures, and such a node reads the roster before it starts. Figures need no new format, and a log node of 0.4.0 looks like one with the defaults.
Refusing `--log` would have been shorter, but would stop nodes that run today.

**Test.** `JoiningIT`.

**Cost.** Such a node starts half a second later, and not before a log node. A log node waits 3 s at most, since it may be the first.
