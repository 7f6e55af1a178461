# A disk's error at a node's start read as another node's folder

**Found by** a model testing with a disk that failed some calls for a few seconds.

**How it showed.** Matchers exited with 1 or 70. All of those exits were at a start, and a later start worked. Some said "holds the data of matcher-1; give matcher-1 a --dir of its own", or that `files` "exists already".

**Cause.** `Files.exists` and `Files.isDirectory` answer no when the disk fails.

**Fix.** The owner is taken from the folder's listing alone, and a folder that seems to be in the way is looked at again by a call that throws. The exit stays, and the manual names it: a node cannot know whose folder it has until it can read it.

**Test.** None fails without the fix, since the tests have no file system whose `stat` fails. `FolderOwnerTest` covers the rewritten claim.
