# With `--whole`, a gzip export without its last member withdrew live listings

**Found by** a tester of imports.

**How it showed.** An export had two members, and its copy ended after the first. 60 listings that were for sale were withdrawn, with status 0.

**Cause.** What is left is a valid file, and `--whole` vouches for the writer, not for the copy.

**Fix.** The ledger notes whether an export had several members, in a word that it did not use, so older releases still read it. If this export or the last had several, only `--rows` or the file's own end allows a withdrawal.

**Cost.** A gzip export is unpacked once more, or twice if it lacks ids. Users of `bgzip` need `--rows`.

**Left, and why nothing can do better.** On the first night that an export has a second member, a copy that lacks it has the very bytes of a whole export after some sales. The same holds for a plain file that is cut at a line's end. Only `--rows` tells those apart.

**Test.** `LoadPlanTest.norForAnExportOfSeveralGzipMembers`.
