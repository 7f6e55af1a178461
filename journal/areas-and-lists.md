# Areas, lists, `not` and alternatives

## The problem

Sites let users draw an area, tick amenities, block a seller and name synonyms. None of that could be asked. The manual's
way round for tags, keywords with `all`, also found "no balcony". Three places judge a post: the engine, the store and the
alerts' index. A rule that differs between them gives a result that depends on whether it came live or in a fill.

## Where an area lives

| Option | Verdict |
|---|---|
| A tag of the subscribe, as [the plan](format-level-3.md) had it | Rejected. An engine keeps no tags, so snapshots, respells, shared questions and surveys would each have had to carry one more field |
| The last condition of the encoded `Where` | Chosen. All of those carry that already. `Where.passes` only gained the post's place |

The gateway also lowers the search's cap to the furthest point of the area's bounds. So routers open no more than that circle, and
a search with few matches never widens to the whole world. The store skips boxes that miss the bounds, and the alerts' index files a search under them.
An engine still has only circles. With a pin far outside the area, every nearer post with the keyword is a candidate, and is turned away by the bounds.

## The test of a point

JTS's `RayCrossingCounter` is the even-odd rule with edges inside. Its source shows a filter in doubles, and then double-double
arithmetic. Differences of 32-bit integers and their products fit in that exactly. It takes one edge at a time, so no geometry is built, and rings that
cross themselves need no repair. Lucene's `Polygon2D` was not tried: it needs an object for each search.

One core of a busy machine, 4,096 random points within the bounds, the best of seven rounds of 100,000:

| ns a test | JTS (chosen) | A loop on `long`s |
|---|--:|--:|
| A circle of 20 points | 60 | 79 |
| A circle of 500 | 880 | 720 |
| A comb of 500, whose every edge spans every latitude | 4,600 | 2,200 |

The comb is the worst that 500 points can do, and may have no matches, so its reach never shrinks. Bands of latitude would help the
circle, but not the comb. A grid would help both by about ten times, and take several times the memory. Neither was built.
So a hostile area's cost is bounded, and in the store it counts against its own question's effort. On matchers it is a standing cost, like that of any filter which
few posts pass, and nothing limits how many of those one caller has.

## Long lists of values

A `where` may now have 200 values, and an attribute 32 elements. By the same method, with no element among the values:

| ns a test | One by one | Sorted, with offsets (chosen) |
|---|--:|--:|
| One value | 1,670 | 300 |
| 32 elements | 52,400 | 6,500 |

Lists of up to 20 values keep their old form, which the last release must read until the upgrade is finalized.

## What lists broke

- A remove counts its post's codes in one byte, and with more it had none. That was harmless with 32 attributes. With lists it would have lost the
  implied keywords, and so never reached a search with no keyword. Such a remove now has the attributes themselves.
- A segment has one code for each name and doc, and `ANY` where two names share a hash. That is right for lists too, but a search for a category in a path would
  read every record. So the elements follow among the uses of rare names, behind an `ANY` that the last release stops at.
- An engine kept a filter's length in two bytes. 64 KiB of JSON can be 90 KiB of numbers.

## Spellings

Eight entries of five keywords could have 640 spellings. The bound of 240 for a whole search stayed, with a 400 beyond it. Releases that run side by side
use it to decide what a respell adds, and it bounds the terms that one search opens at routers. Forty alternatives fit with six spellings each.
