# What the later fixes cost

These are the fixes after commit `686194d`. [The earlier ones](cost-of-the-fixes.md) have their own entry.

## Speed

No cost shows. Commit `2ecc5f4`, which has them all, was timed beside `686194d` with the earlier entry's command, on a virtual machine of the same kind that ran nothing else. They ran in turn, in the order below, with
no warm-up, and no run was repeated or dropped. All six passed the gate, held 60,000 posts a second, stayed healthy and had no refusal.

Waits are in ms. "Host" is the seconds that the machine's processors waited for their host.

| commit | freshness p50 | p99 | max | acknowledgement p50 | p99 | max | CPU seconds | of log nodes | host |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| `686194d` | 86 | 540 | 990 | 29 | 148 | 264 | 332.8 | 55.1 | 6 |
| `2ecc5f4` | 67 | 167 | 349 | 25 | 54 | 103 | 294.1 | 41.5 | 3 |
| `686194d` | 66 | 194 | 351 | 25 | 57 | 132 | 286.1 | 40.0 | 2 |
| `2ecc5f4` | 65 | 185 | 390 | 25 | 57 | 102 | 283.8 | 39.3 | 2 |
| `686194d` | 65 | 179 | 429 | 25 | 57 | 109 | 294.9 | 39.4 | 2 |
| `2ecc5f4` | 66 | 175 | 343 | 25 | 56 | 110 | 286.8 | 39.8 | 1 |

The first run had the noisiest host, and is no evidence of a gain. Three short runs cannot show a few percent. They also say nothing of long posts, a full retry window, several machines or faults.

## Availability, room and formats

None of these was measured. Each bug's file has the rest.

| area | cost | bug |
|---|---|---|
| Writes | A lost group holds the feed, so one that nobody attends to fills the log's disks and stops all writes. Trimming would have been a loss that nobody chose. | [lost groups](lost-groups.md) |
| Writes | Two log nodes on one host wait for the third, so that layout stops while the third is down. | [one host](bug-two-logs-one-host.md) |
| Writes | A gateway refuses them for a second after a pause of over 4 s. A large batch of long posts is answered seconds later. | [paused gateway](bug-thawed-gateway-stores-again.md), [costly posts](bug-costly-posts-delay-all.md) |
| The log | A restart beside a node whose disk is away still waits, unless that node has heard the other two go on. The wider fix lost writes. | [slow disk](bug-slow-disk-answers-as-empty.md) |
| Lost groups | What a give-up spares is served only after the operator's order. | [lost groups](lost-groups.md) |
| The log | It encodes its whole state at every eighth entry, and a rejoin needs about 128 MiB more disk. | [copied fork](bug-copied-fork-outvotes.md), [rejoin](bug-rejoin-deletes-only-frame.md) |
| The feed | A post of dense hyphens may take 28 times its size, where it took 5. | [cut spellings](bug-spellings-cut.md) |
| Imports | Rows without ids need a folder for the run's record, and one edited row that was stored holds back all new ones. Some good short rows are rejected. | [the record](resuming-by-record.md), [cut rows](bug-cut-row-stores-its-tail.md) |
| Upgrades | A retry window that was raised under 0.1.0 can be refused, though it is right. | [the window](bug-window-changed-at-upgrade.md) |
| Browsers | From the fourth watch on, results come up to half a second later. | [seventh watch](bug-seventh-browser-watch.md) |

The [changelog](../CHANGELOG.md) lists every format. `feed-entry` was not raised again for the long post and the new plan steps, so `686194d`, which is no release, must not be run on what a later build has stored.
