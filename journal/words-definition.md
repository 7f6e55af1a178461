# One page defines what a keyword finds

**Problem.** Some keywords silently meant something else. `¾ violin` was `violin`, `50 m²` was `50 m`, and `iphone -case` found just what it
should leave out. `h&m` missed "H & M", and `1.9 tdi` missed "1,9 TDI". A keyword with more than 16 spellings lost the rest, and a post
whose spellings did not fit served only keywords of six words. The tests were lists of cases, so nothing said what the rule was.

## What was chosen

The words as typed cannot change: stored keywords hold them, and earlier releases knew a retry by them. So each fix adds to one side.

| kind | side | why |
|---|---|---|
| Fractions, raised digits, unit signs | The keyword is spelled out. The post gains a stretch that is | A stored `50 m²` is `50 m`, and must go on finding "50 m²" |
| A spaced `&` | The post gains a stretch | Storing `at&t` as `at t` too would find "look at T-shirts". Joining every spaced `&` would read "Zara & H & M" as `zara&h m`, so both sides must be short |
| The other decimal mark | The keyword gains a spelling | On the post's side every price would add a stretch |
| Search syntax | Refused | Reading it would be a query language, and `all` and `none` are fields |
| Over 16 spellings | Refused | Below that, a keyword now gets every mix, and the rules that chose among them are gone |

Refusing at 16 at first also refused UUIDs and hashes, since each letter between digits doubles the spellings. Such a code is copied and not retyped, so it gets two.

An `x` between numbers is no longer stored both on and off the second, or `1.5x2.5x3.5` would have 18 spellings and be refused. Posts have
had the parted reading since 0.3.0. I took that for enough; the plain implementation showed that a keyword that begins with `x200` needs both.

## The plain implementation

`PlainWords` tries every reading of the whole text, with patterns of its own. It says what the page promises and what it allows, and the
real code must lie between them. In 400,000 generated pairs, 771 keywords were refused, 184,442 found their text, the two bounds differed for 888, and none fell outside.

It does not cover scripts without spaces, whose definition is ICU's dictionary, nor other scripts' digits and Arabic look-alikes, which have lists of cases.
The generator leaves out a size that a hyphen joins to a word, as in "kg-L 2,5m". The code judges the size before it closes the hyphen and the plain one after, and the page says neither.

Of 150,000 other pairs, 0.3.0 matched 66,826, and its stored spellings still match them all. So do those of 0.2.0, but for 260 that 0.3.0 had already stopped; the eight that were read are `x4` or `5 m` inside a size.
`DefinitionTest` keeps 400 of each. Subscribed anew, 28 of the 66,826 keywords are refused, and 3 without a fraction or raised digit miss, such as `90x200` in "2.5m90 x200".

## No rule can tell a size from a model

A rule sees only the text. Each pair has one shape and two meanings, so a rule that drops the wrong match of one drops the right match of the other.

| wrong | right | shape |
|---|---|---|
| `4` in the Cyrillic "А4" | `10` in "с10 до 18"; and `4` in "А4 стула?", "and four chairs?" | a letter on a number; the last has the very same bytes |
| `x4` in "2m x4m" | `x4` in "4.7m X4M", a car and its length | a length, `x`, a number, `m` |
| `x4` in "2m x 4" | `x1` in "14 inch X 1" | a length, `x`, a bare number |
| `5 kg` in "M 2,5 kg", size M | `5 kg` in "M 2,5 kg", five kilos of M2 screws | the very same text |

A missed post is worse than an extra one, so the page says that both are found.

## What is left: hyphens that only the post knows

`tshirt ebike hifi usbc` has no hyphen, so it cannot be refused for leaving out four. The post cannot list its readings either: n hyphens
within a keyword's reach have 2^n, and n may pass 60. So the page states the cap of three, and the README keeps the miss as a known issue.

A post that is too large in full now keeps the whole reach and its bars, and drops only the product of sizes with mixes of hyphens. Refusing it was the plan, until it was measured:

| made-up text, KiB of spellings | 4,000 bytes, in full | 16,000, in full | 16,000, as stored |
|---|--:|--:|--:|
| addresses of pictures | 136 | 544 | 318 |
| prose with a size or hyphen in ten words | 147 | 783 | 234 |
| part numbers with models | 342 | 1,367 | 325 |
| a list of tyres | 578 | 2,294 | 350 |

With 448 KiB to spend, a dealer's list of 4 KB would have been refused, and lost for every keyword. The cure for both misses is to walk a post's joints while
phrases are looked up, in place of listing spellings. Terms are spans of the record in routers, matchers and their messages, so that was not built.

## Cost

`Words.addField` and `Spellings.ofPost` on 500 made-up posts of each kind, in one thread's processor time. Each figure is the best of three alternating
runs on a busy 32-core machine; the worst took up to 2.4 times as long.

| posts | 150 bytes: µs | bytes stored | 1,300 bytes: µs | bytes stored |
|---|--:|--:|--:|--:|
| plain | 0.46 to 0.55 | 151, as before | 4.5 to 5.1 | 1,301, as before |
| a hyphen, size, price or `&` in 20 words | 3.3 to 3.6 | 295, as before | 48 to 52 | 3,495 to 3,506 |
| accents | 1.1 to 1.4 | 151, as before | 11 to 12 | 1,301, as before |
| one "50 m²" | 3.2 to 8.0 | 150 to 294 | 23 to 46 | 1,300 to 1,444 |
| one "50 H & M" | 2.5 to 10.5 | 149 to 293 | 22 to 58 | 1,299 to 1,443 |

At first any `&` sent the whole text through a pattern, which took the second row from 47 to 72 µs. A keyword is now split twice, which was not timed.
