# A listing with one tag missed a filter for that tag

**Found by** a tester of the searches.

**How it showed.** Converters write a list of one as a plain value. `"tags": "lift"` passed the filters `"lift"` and `["lift"]`, but not `{"all": ["lift"]}`. And a spreadsheet's cell with one tag a line was loaded as one tag.

**Cause.** `Where.hasAll` began by asking for a list. `ListCell` did not split at line breaks.

| Option | Verdict |
|---|---|
| Change `hasAll` | Old and new nodes would disagree during an upgrade, and stored lists would lack the posts that they had passed over |
| A new form of condition, at a new level | Sound, but needless |
| **Write an `all` of one value as a plain test for that value** | Chosen. One value can pass `all` only if all the wanted values are the same. 0.6.0 reads the plain test, so it needs no level |

Old searches get the same by a revision at the finalize, which takes effect at one position on all nodes and fills their lists again. `Respeller` had passed over searches with no `k`, and would not have begun again
if the level rose while it was at work. Both are mended.

**Tests.** `ListsTest`, `ListingColumnsTest`, and `StoredSearchesIT` on folders and backups of the real 0.6.0.
