# A load plans first, and then acts

The signs of lost last rows and `--previous` [have since been deleted](bug-table-loses-last-rows.md#the-fix-ask-for-the-missing-fact).

**The problem.** `post --replace --previous` wrote while it read, and took every absence for a sale. With no fault in the cluster, a tester of imports had it withdraw 357 of 397 listings for a file that ended early, and all of them for an API's error message.
See [the cut export](bug-export-ends-early.md), [misread rows](bug-misread-rows-withdraw.md) and [sold listings that stay](bug-sold-listings-stay.md).

**The decision.** `LoadPlan` reads a copy of the export, and the earlier ids, before the first write. It knows every id, repeat, expiry and withdrawal, and refuses the whole load if a row may be missing for another reason than a sale.
A refused night writes nothing, so it leaves nothing to remember.

## How a cut is noticed

| option | verdict |
|---|---|
| Take only formats that prove that they are whole | Exact, but plain CSV is what users have, and an ordinary night must need no option |
| A share alone | Catches the gross cases. A cut at 90% passes any share that lets a good day of sales pass |
| Withdraw an id only when two exports lack it | Every sold listing would stay for a day, and a writer that dies at the same row each night passes |
| **A share, and every sign of the file's end** | Kept |

The share is a fifth, and more than 5. Listings that live for 30 days turn over 3% a night; those that live for a week, 14%. These are judgments, not measurements. [import-by-id](import-by-id.md) had left a share out because a dealer with three cars sells two. The floor answers that.

- **Only live posts count.** Counting ids would refuse each night an export that keeps its expired rows, and a load that is run again. So the plan reads the posts that it would withdraw.
- **New ids are no part of the whole.** Otherwise another site's export of 1,000 rows would replace 100 listings as "a tenth".
- **A cut takes the earlier export's last rows**, and sales do not. But an export with the newest first loses its last rows every night, so each new row at either end allows three more. That leaves such an export less well guarded.
- **A missing line break is no sign by itself**, since some programs never write one. It is one if the export before had it, if the size is a multiple of 4 KiB, or if the last value is the beginning of the live post's.
- **gzip proves nothing about the writer**: `exporter | gzip` ends properly when the exporter dies.

**What no reader can know.** A table that is cut between two of its last rows is, byte for byte, the export of a night on which those were sold. `--rows` closes that for anybody who can count in the database.

## How earlier ids are known

| option | verdict |
|---|---|
| One `--previous` | A load that stops halfway has put ids that no later `--previous` has |
| Several | Sound, and kept. But the user must tell a refused load from a stopped one, and keep the files. A scheduled job that is killed cannot |
| Several, of which unreadable ones are skipped | A damaged copy of a good export would leave its sold listings, with exit 0 |
| **A ledger that the user names** | Kept. The command is the same each night. It also outlasts a renamed id column, and an export that is overwritten |

import-by-id turned down a record of ids as hidden state, which a new container would silently lack. The ledger is named and never made by the command, so a lost folder refuses the load, and an empty one gets a note.
It is a folder with an entry for each load, and not one file, so that a load that wakes up late deletes only entries that it has dealt with.

## Checks

`NightsTest` runs seeded weeks of sales, damaged exports, bad rows and outages, for both procedures. After each night no listing that is for sale is gone and no unchanged one has alerted, and after each good one the live posts equal the export.
Its exports prove that they are whole, since for others the property is false. Its cluster is a map that checks and compares posts with the gateway's code.

261 variants of four files of listings, saved as people and spreadsheets save them, were run as dry loads. None was misread. An array below a comment was refused for the wrong cause, which is mended.

Later, 120 more were run, of a table and of JSON lines with ids, prices, tags and expiries, against a previous export. None was misread.

We also undid some 50 fixes of the imports and clients, one at a time, and ran their tests. Two had no test that failed: `99¢` in a table's column with no type, and the rule for an export in no fixed order. Each has one now.

## Damage that leaves a sound file

Three kinds cannot be found, since each gives the very bytes of another file that somebody could mean. `1,2,Sizes` above `38,40,42` is a table of two rows. `13.4,52.5` is a place in the Arabian Sea.
A pipe that breaks between rows is a shorter export, unless `--rows` says otherwise.

A dry run used to stop remembering ids after 1.5 million, and then passed repeats that the cluster would refuse. It now remembers as many as its heap allows, and past that fails and says so
(`FileImportTest.aDryRunWithNoRoomForAnotherIdFailsAndDoesNotPassItsRepeat`).
