# Loading an export by id

A site that has no event stream loads an export of all its listings each night. `post FILE` could only add, so a second load was refused row by row within the retry window, and alerted everybody again after it.

## What is withdrawn

| option | why not, or why |
|---|---|
| List the cluster's live posts, and withdraw those that the file lacks | There is no such call, and it would take down every post that came from another source, such as another dealer's file |
| Keep the last load's ids in the folder of runs | Hidden state, which a container or another machine lacks. A load there would withdraw nothing and say nothing |
| **Take the previous export** | The user has it already, and can see what will happen with `--dry-run` |

Skipping the rows that are equal in both files would save most of the traffic. It is not done: a row that last night's load failed to store, or that somebody edited since, would never be mended. The gateway's comparison is the only one that knows.

A withdrawal follows from a row's absence, so every way to overlook a row takes down a live listing. The first draft knew only the ids of good rows. A row with a bad expiry, or a GeoJSON feature with no geometry, then counted as sold.
Now a rejected row carries its id where that was read, and a row with no readable id stops all withdrawals. Stopping them for any rejected row was the simpler rule, but real exports always have a few rows with no location, and would never withdraw.

A limit on the share that may be withdrawn was left out. Any share is wrong for somebody: a dealer with three cars sells two. A file with no rows is the one case that is refused.

Two different rows with one id would each replace the other at every load, and alert each time. The second is rejected, as it is with `POST`. Ids are kept as 64-bit hashes: among 50 million, two collide in one file of 15,000, and that rejects a row with a message.
Rows were first compared by Java's `hashCode`, under which `flat 1a` equals `flat 2B`, so both were put. They now have 32 bits of a digest. A collision skips nothing: it only lets the second row through.

A row that had expired was put again at each load, since no live post equalled it. It was live for a moment, and in three loads of three, `/v1/changes` sent such a post as `new`. It is now withdrawn instead.
That goes by the importing machine's clock, which the command prints. If it is wrong, the next load puts the rows back. Skipping the row would leave a post live whose expiry had been moved into the past.
A plain `PUT` of an expired post still shows for that moment. To cure it, the log would have to remove a post in its own tick, which no reader of the feed has met yet, and without the third clock that a sweep asks.

`--lifetime` is refused with a file. It would give each row a new expiry at each load, which is an edit.

## The types of attributes

A table has no types, and `where` tells `1` from `"1"`. Asking for a type for each column is exact, but `attributes=price` must simply work. So each cell gets the type that it shows, and `:text` overrides that.
The danger is a price such as `79,90 €` that silently becomes text, which no range ever matches. So amounts are read with either decimal mark, and the one ambiguous form, three digits after a single mark, is rejected until `--decimal` says which.
A column with several types gets a note, since sizes such as `42` and `M` are honest, and postcodes such as `10115` and `01067` are not.

Other columns do not become attributes by themselves. A post has at most 32, of 128 bytes each, and matchers are sent them with every post.

## Speed

500,000 short rows took 10 to 13 s on two cores of a busy machine, and 17 to 21 s of processor time. The compilers had 30% of that, a gateway's check of each row 10%, the pattern that escapes output 8%, and the patterns for degrees 8%.
Shortcuts round both kinds of pattern gave 15.9 and 17.9 s against 20.8 and 17.0, in turn. That is within the noise, so they were not kept. No one part is large, so 100,000 rows a second needs a row that is written as JSON once, where today it is three times.
