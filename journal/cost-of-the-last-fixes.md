# What all the fixes cost, and the last ones beside

These are the fixes after commit `82697f5`. The [first](cost-of-the-fixes.md) and the [later](cost-of-the-later-fixes.md) ones have their own entries.

## Speed

Commit `a42bff3`, which has the changes to words and streams, was timed beside the release `8cd0e2e` with the first entry's command, on a virtual machine of 32 cores that ran nothing else. They ran in turn, in
the order below, with no warm-up, and no run was repeated or dropped. All six passed the gate, held 60,000 posts a second, stayed healthy and had no refusal.

Waits are in ms. "Host" is the seconds that the machine's processors waited for their host.

| commit | freshness p50 | p99 | max | acknowledgement p50 | p99 | max | CPU seconds | host |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| `8cd0e2e` | 116 | 928 | 1,494 | 36 | 269 | 410 | 365.4 | 269 |
| `a42bff3` | 82 | 238 | 415 | 28 | 73 | 123 | 305.5 | 107 |
| `8cd0e2e` | 53 | 184 | 357 | 25 | 66 | 116 | 293.0 | 106 |
| `a42bff3` | 63 | 191 | 404 | 24 | 55 | 116 | 266.6 | 1 |
| `8cd0e2e` | 52 | 193 | 425 | 26 | 67 | 117 | 314.5 | 7 |
| `a42bff3` | 67 | 201 | 345 | 26 | 63 | 113 | 294.8 | 17 |

The median wait is about 14 ms longer than the release's, as it has been since the first fixes. The first run had the noisiest host. The generated posts have plain words, so these runs do not show the cost of spellings.

## Others

| area | cost | bug |
|---|---|---|
| Posts | Those with hyphens or models store 1.6 to 4.5 times the words. In one run on three cores, 10,000 such listings took 6.6 s, against 2.1 s. | [long keywords](bug-long-keyword-misses.md) |
| Keywords | A model that is typed with a space is missed where a size could stand. | [spaced models](bug-spaced-model-barred.md) |
| Writes | A client's first batch, and its first after half a retry window, are sent twice. | [held tries](bug-thawed-gateway-stores-again.md) |
| Health | It is false in more cases, since a late `progress` counts. | [late progress](bug-progress-late-while-healthy.md) |
| Imports | A good row whose outer text touches a bare heading or footer is rejected. A gzip file is unpacked twice. | [cut rows](bug-cut-row-stores-its-tail.md) |
| Upgrades | A raised retry window is no longer refused, so it can move the writes of the last 100 ms of 0.1.0. | [the window](bug-window-changed-at-upgrade.md) |
| Matchers | Each old id that ends in a rescued group takes about 110 bytes for good. | [lost split](bug-lost-split-ends-all.md) |
