# A matcher that returned deleted the last copy of posts while the holders were borrowing them

**Found by** a model testing the operator's tools, with one failing disk and one long reboot.

**How it showed.** The group had been repaired from the failing disk, so without its bodies. The rebooted matcher came back as `problems` advised, lent 11,000 of 84,000 bodies, and deleted the rest.

**Cause.** A copy whose checkpoint could never catch up was taken for useless, and dropped without the holders' word that every other spare copy needs. But its bodies are as good as any.

**Fix.** No checkpoint goes without that word. That of a retired group waits for all later groups, each of which need be safe only once. A checkpoint with a damaged head, whose bodies a start used to delete, is
[kept](bug-unreadable-checkpoint-stops-matcher.md) in the same way. A drain waits for these too (`copies_lending`).

**Test.** `DamageTest.anOutdatedCopyKeepsItsBodiesUntilTheHoldersHaveThem`, for a group that was moved, one that was split, and a damaged head.

**Cost.** A returning matcher frees its disk a second or so later. While a later group is lost, or lacks a post everywhere, it keeps the files of its retired groups.
