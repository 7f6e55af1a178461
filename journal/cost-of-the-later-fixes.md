# What the later fixes cost

These are the fixes after commit `686194d`. [The earlier ones](cost-of-the-fixes.md) have their own entry.

## Availability, room and formats

None of these was measured. Each bug's file has the rest.

| area | cost | bug |
|---|---|---|
| Writes | A lost group holds the feed, so one that nobody attends to fills the log's disks and stops all writes. Trimming would have been a loss that nobody chose. | [lost groups](lost-groups.md) |
| Writes | Two log nodes on one host wait for the third, so that layout stops while the third is down. | [one host](bug-two-logs-one-host.md) |
| Writes | A gateway refuses them for a second after a pause of over 4 s. A large batch of long posts is answered seconds later. | [paused gateway](bug-thawed-gateway-stores-again.md), [costly posts](bug-costly-posts-delay-all.md) |
| The log | It encodes its whole state at every eighth entry, and a rejoin needs about 128 MiB more disk. | [copied fork](bug-copied-fork-outvotes.md), [rejoin](bug-rejoin-deletes-only-frame.md) |
| The feed | A post of dense hyphens may take 28 times its size, where it took 5. | [cut spellings](bug-spellings-cut.md) |
| Imports | Rows without ids need a folder for the run's record, and one edited row that was stored holds back all new ones. Some good short rows are rejected. | [the record](resuming-by-record.md), [cut rows](bug-cut-row-stores-its-tail.md) |
| Upgrades | A retry window that was raised under 0.1.0 can be refused, though it is right. | [the window](bug-window-changed-at-upgrade.md) |
| Browsers | From the fourth watch on, results come up to half a second later. | [seventh watch](bug-seventh-browser-watch.md) |

The [changelog](../CHANGELOG.md) lists every format. `feed-entry` was not raised again for the long post and the new plan steps, so `686194d`, which is no release, must not be run on what a later build has stored.
