# A nightly load alerted for listings that had not changed

**Found by** a tester of imports.

**How it showed.** A search that was saved between two loads got all 15 old listings. The second export had `80.0` for `80`, or its members in another order, or pandas's row numbers, which shift after each sale.

**Cause.** A gateway compares a put with the live post as it is spelled, and an edit is a new post.

**Fix.** The load reads each row's live post. If the two mean the same (`Difference`), it puts that post's own spelling, which changes nothing. It still puts, since the post may have been edited meanwhile.

| option | verdict |
|---|---|
| Write every value in one form, and drop the row numbers | Every post that 0.4.0 had stored would alert once, at the upgrade |
| Compare by value in the gateway | Nearly free, but the API promises that `data` comes back as spelled. Nor may it take the text "3" for "3.0", or know of row numbers |
| Compare the row with the previous export's | On the third night both files say `80.0`, and the post still says `80` |
| Read a sample, and all posts only if one of it is respelled | Would cost little, but in a large file a few respelled rows would alert |
| **Read every post** | Kept. It is exact, and works with a cluster of 0.4.0 |

Texts of `data` are equal as numbers only if they are whole, or the column is a price. `1.1` and `1.10` may be versions, and to lose an edit is worse than to alert.
A column such as `exported_at` does change, so only the user can say that it is no edit. The load names such a column, and `--ignore-changes`.

**Tests.** `UnchangedListingsTest`, `NightsTest` and `ListingsIT`.

**Cost.** A load at first took about six and a half times as long. These are seconds for 200,000 made-up rows of uneven length, into `nearwatch up` on an idle machine of 32 cores, alternately. They include the [plan](import-plans-first.md). All runs printed the same, right tallies.

| | 0.4.0 | now |
|---|---|---|
| The first load | 10.9, 8.1, 8.1 | 48.6, 47.5, 47.0 |
| A night with 5% each new, changed and sold | 7.6, 7.3, 6.9 | 48.1, 47.1, 47.6 |

I had guessed at half of that. There is one `GET` for each row, 64 at a time, and the loader and the cluster together use four times the processor time. Most of the time was [a needless wait](load-reads-as-of-its-claim.md), which is gone.

**A tester of the fix** added times in `data`, JSON inside a cell, and an attribute's text that gains `.0` or another form of accent. `72.50` for `72.5` in a column that is no price [needed more](bug-last-zero-alerts.md).
