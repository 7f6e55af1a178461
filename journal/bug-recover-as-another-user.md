# `recover`, run as root, left files that the node could not open

**Found by** a tester of recoveries, who saw it once.

**How it showed.** The survivor then could not read its folder, and `status` advised replacing the only disk that was left.

**Cause.** The command replaces files, which then belong to its user.

**Fix.** It refuses a folder that belongs to another user, and names that user.

**Test.** It was tried by hand, since a test would need two users.

**Cost, and what is left.** None.
