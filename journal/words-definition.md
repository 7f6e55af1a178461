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
That first held only for a keyword that was one code. A phrase of serial numbers, `order` before a UUID, and any slug were still refused, so the rule now holds for each code in a phrase.

The refusals of syntax also hit `BLACK AND DECKER`, `-5°C`, `коляска «Малыш»` and `Fahrer*in`, which are now taken. `BMW OR VW` is not, since there the operator is the likelier meaning.
What stays ambiguous, such as `DO NOT DISTURB`, has one cure that other search boxes share: quotes round the whole keyword.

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

## What was left: hyphens that only the post knows

This has since been cured; see [words-joints](words-joints.md).

`tshirt ebike hifi usbc` has no hyphen, so it cannot be refused for leaving out four. The post cannot list its readings either: n hyphens
within a keyword's reach have 2^n, and n may pass 60. So the page states the cap of three, and the README keeps the miss as a known issue.

A post that is too large in full keeps the whole reach and its bars, and at first dropped the product of sizes with mixes of hyphens. Refusing it was the plan, until it was measured:

| made-up text, KiB of spellings | 4,000 bytes, in full | 16,000, in full | 16,000, as stored |
|---|--:|--:|--:|
| addresses of pictures | 136 | 544 | 318 |
| prose with a size or hyphen in ten words | 147 | 783 | 234 |
| part numbers with models | 342 | 1,367 | 325 |
| a list of tyres | 578 | 2,294 | 350 |

With 448 KiB to spend, a dealer's list of 4 KB would have been refused, and lost for every keyword.

Dropping the whole product wasted the room: that list was stored in 84 KiB. Now the product is written last, and cut at the field that no longer fits. The misses below are
keywords of up to three hyphens, cut from the text, which its full spellings find.

| made-up list of tyres | bytes | KiB stored, before and after | misses, before and after |
|---|--:|--:|--:|
| sizes and names at random, 1,500 keywords | 4,000 | 84, 444 | 13, 0 |
| | 16,000 | 342, 441 | 15, 0 |
| two sizes, two models and four hyphens in each line, 600 keywords | 4,000 | 80, 444 | 252, 0 |
| | 8,000 | 161, 443 | 252, 97 |
| | 15,000 | 299, 439 | 252, 134 |

The price is that such a post takes the most that any may, as one of 3 KB already did.

A higher cap of hyphens only moves the first miss, and every post with a link pays for it. These are the bytes stored for some 500 bytes of prose:

| hyphens that may be mixed | with "Kinder-T-Shirt, E-Bike, Hi-Fi, USB-C" | with a slug of 12 hyphens |
|--:|--:|--:|
| 3 | 4,723 | 5,323 |
| 4 | 9,222 | 10,317 |
| 5 | 9,222 | 20,301 |
| 7 | 9,222 | 80,169 |
| 11 | 9,222 | 1,277,147 |

Comparing with all gaps removed needs no list, but `forest` would find "for est.". Listing on the keyword's side is as exponential, since it cannot tell which of its spaces are the post's hyphens.

The cure for both misses is to walk a post's joints while phrases are looked up. It was not built, for its size:

- The record must mark the joints, in a field that stored keywords cannot match. Only stretches past the cap need one, so other posts would cost no more.
- A term is a span of the record, compared byte for byte, in `RecordBatch`, `WholeTick`, three classes of the router, two of the engine and the store's `Search`. Each must let a joint equal a space or nothing.
- `Phrases` knows runs of whole words, and not keywords of one word. A walk that closes joints must hash each joined word too.
- The store's index needs the same words at overlapping positions.
- Closing a joint can change the plain spelling, as "Kinder-S21" becomes `kinders 21`.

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

Taking turns with 0.3.0 in one JVM, plain posts took 0.96 to 1.21 times as long, and 0.3.0 against itself 1.01 to 1.10. Posts with accents or sizes took 1.01 to 1.02.
Neither removing the test for `&` nor the `Reading` that a plain post allocates changed that, so the cause of those 70 ns or so is not known.
