# An import checks the whole file first

**The problem.** The table reader sent as it read, and guessed which lines were pieces of one row. Each fix of a guess made the next fault
([tails](bug-cut-row-stores-its-tail.md), [footers](bug-footer-rejects-last-row.md), [headers](bug-bad-row-stops-import.md)). Five tests of open bugs were left, and one outcome hung on a
pause of 250 ms. `1,2,Desk` above `wide, low, oiled` stored half a text for good. Databases' `\n`, `NULL` and lists were stored as text with status 0, and a late `crs` was refused after its rows were stored.

**The decision.** Read the file twice, with the same code. A line is a row only if it has its header's cells, and degrees in range or a missing value for its location. Any other line refuses the
whole file, so nothing has to know which row it belongs to. A pipe goes to an unnamed temporary file first, unless it carries JSON objects, each of which shows that it is whole.

| option | why not |
|---|---|
| Keep the guesses behind an option | It would be the first thing that a refused user tries, and it is the code that stored wrong rows |
| Refuse the file for any bad row | Exports often have some rows without a location, and those cast no doubt on others. Mending them and resuming goes on working |
| Reject a row with degrees out of range alone | `120,80,oiled` may be a text's second line. It may also show swapped columns, and then the rows within ±90 are wrong too |
| Take short rows if all are short | `1,2,Boots in size` above `42,30,new` is two short rows or one cut one |
| Read `NULL` and `\n` as a database means them, with a note | Python's `csv` writes the texts `NULL` and `C:\new` with the same bytes |
| Keep the parsed rows from the check | It saves a parse, and costs memory or a second format on disk |

**Quotes** were decided line by line, so a lone `"Old bike` ended the import. Now the whole file is read with quoting, and if that meets a stray quote, once more without. The second reading counts only if every row
fits, no value seems quoted, and no quote opens in the last row, where the file may have been cut. A file that mixes both ways used to load, and is refused now.

**`(2 rows)` below "Cinema seats"** has the same bytes as a footer. It is refused where the cell above may be a text, unless its wording or psql's timing shows a program, or the table has bars.
psql always ends that form with a count, so a text that goes on gives two counts, and is refused. The price is that `psql -A -F,` with a text in the last column needs its last line deleted.

**What no reader can know.** Damage that leaves a sound file is that file. `1,2,Sizes` above `38,40,42` is byte for byte a table of two rows, and a table with bars whose last text ends in its own count is
psql's. The manual says so.

## Wrong guesses, found with real exports

The exports came from PostgreSQL 15 (`COPY` as text and CSV, `psql --csv`, `-A` and aligned), sqlite3 in six modes, and Python's `csv`. MySQL's forms were typed from memory.

- `--null text` first kept `\N` as text too. But `COPY` writes the text `NULL` and the mark `\N` in one file, so `\N` is always missing.
- A backslash before a real line break passed for proof that backslashes are text. It is how MySQL escapes one.
- The rule `---|---` under a header passed for a row without a location. Tables that are drawn for reading wrap their values onto such rows, so a rule refuses the file.
- `,,two drawers` passed for a row without a location, and the row above was stored cut. Reports wrap texts that way with no rule to show it. Other filled columns in the table would hint at it,
  but a table of location and text has none, so any row of text alone is now asked about. A row with a price, an id or `n/a` is still rejected alone.
- The CSV library keeps escapes that it does not know, so `\v`, `\0` and `\Z` stayed as text, and `\\N` was read as missing. MySQL leaves the first half of a Windows line break bare, which ended the row.

A dry run rejected good rows because the printer added `columns` to the fields that another thread was checking. It also passed a second row with the same id and other content, which the log refuses.

## Cost

Seconds, 0.3.0 and this reader alternately, on two cores of a busy machine, so the spread is wide.

| `nearwatch post FILE` | 0.3.0 | now |
|---|---|---|
| 200,000 rows of CSV without ids, to a cluster on the same two cores | 21.2, 16.6, 13.7 | 14.1, 13.0, 11.8 |
| `--dry-run` of 500,000 rows of CSV with ids, 41 MB | 8.9, 12.2, 10.6 | 13.1, 12.1, 14.6 |
| The same as JSON lines, 63 MB | 10.4, 9.5, 10.4 | 12.0, 11.8, 13.1 |

The dry runs now also remember ids. Their CSV figures are from before the test for a second header was confined to lines without a latitude. In the first row 0.3.0 always ran first, on a colder cluster, so read
it as no loss and not as a gain. The 41 MB pass through a pipe with a heap of 48 MB.
