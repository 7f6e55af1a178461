# Keywords missed chains of hyphens, sizes, and spellings past 64 KiB

**Found by** a model trying the product as a new user. `damen ebike` missed "Damen-E-Bike", `10x12` missed "10 x12", `195/65 r15`
missed "195/65R15", and `zebra7` missed a post of 1,980 ligatures that had it verbatim.

**Cause.** Both sides were stored with all their hyphens open or all closed. A word's plain spelling looked at that word alone, so a
letter between two numbers was spelled in two ways. Spellings past 64 KiB were cut off.

**Fix.**

- A post gets a stretch for each way of closing any three hyphens in a row. Fourteen repeating patterns do that for a chain of any length.
- A keyword is stored in each such mix, and with a letter between numbers both on and off the second: up to 16 spellings.
- "65R15" also has the word `r15`, and "2021 S 21" has `s21`. Only `x` stays a times sign. A backtick counts as an apostrophe in "men`s 21".
- A stretch that a post has already is not added again, so repetitive posts fit. One that still does not fit is refused.

The words as typed are unchanged, so stored keywords find all that they found.

| rejected | why |
|---|---|
| All mixes of six words | 63 copies of each web address in a post |
| Parting "2018 A4" on the post's side | `4` would find it |
| Refusing a post whose mixes do not fit | It would refuse lists of parts of 5 KB, which the releases took |

**Tests.** `SpellingsTest`, and `WriteParserTest.aPostWhoseSpellingsDoNotFitIsRefusedAndNotCut`.

**Left at first.** Mixes were added only while they fit 64 KiB, and a post that 8cd0e2e had stored with cut spellings got 400; see [bug-spellings-cut](bug-spellings-cut.md).

**Cost.** A chain of two hyphens adds three stretches where it added one, and a long chain up to fifteen. Hyphens that stand
alone add nothing. A subscription may have 80 terms, not 10. The costliest post tried, 16 KB of "a-b-c-", takes 5.7 ms to spell, up from 0.6 ms.
Ordinary posts were not timed. In 500,000 random matches under the last release's code, neither the old keyword nor the new lost one.
