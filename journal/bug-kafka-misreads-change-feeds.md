# The Kafka sink misread more of what databases send

**Found by** testers of the connectors: with records written after the manuals of Maxwell and GoldenGate, and with a real Debezium.

| How it showed | Cause | Fix |
|---|---|---|
| No row of Maxwell's was stored, or its whole key became the id | Its two forms of key were unknown | Both are read. Its default topic has all tables, so the delete of a row with no `lat` is a dead letter |
| GoldenGate's flat delete was put | `op_type` counted only beside images | It counts beside GoldenGate's other members. A site's own `op_type` of "rent" stays a column, and one of `D` is doubted |
| A changed key left the old post live | One record stands for two ids | A dead letter. To withdraw the old id would write outside its partition's order |
| `KEYWORDS` was dropped | Three fields were looked up in lower case only | They are found in the case of `lat` |
| `isDeleted` and `deletedAt` stayed live, and so did a mark that the setting had misspelt | Four exact names, which any setting turned off | Names are judged by their letters, whenever the row lacks the named marks. The log names a missing one |
| `deleted_at` of 9999-12-31 withdrew live rows | Any time counted as past | 9999 is never. Another time over a day ahead is a dead letter |
| `AK/I` was stored for 450.00, and `DQ==` as an id | Only padded attributes were doubted | Unpadded ones, keys and data are too |
| A `jsonb` column was one text, so paths into it found nothing | Debezium's type for JSON was not decoded | It is, and a path also enters a text that is an object |
| An unchanged `int[]` or `uuid[]` became the placeholder | It has a form for each type | Both are known |

**What cannot be told.** With no schema, the brand `Acme` and the decimal 1,171.50 are the same four bytes in a record. To refuse every such word would stop the manual's own connector at its first brand. So regular words pass, which are about one in eight of the decimals of three bytes. Once a field has shown a value that is no word, its words are refused too, until the task restarts. A placeholder that the operator has renamed is likewise a text like any other.

**Cost.** An untyped `eBay` in a change feed with no schema is now a dead letter, until the field has `:text`.

**Tests.** `PostMappingTest`.
