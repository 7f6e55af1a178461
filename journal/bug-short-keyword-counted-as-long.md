# A keyword of four words was treated as one of more than six

**Found by** a model testing the clients and the rules of words, on real processes. `michelin 205/55r16 91v` missed "Michelin 205/55 R16 91V", which it found without its last word.

**Cause.** Keywords of more than six words get only a few spellings. The words were counted after letters and digits had been parted, and this one then has seven.
A second miss, `iphone13 pro max 256gb sierra blue` in "iPhone13 Pro Max 256 GB Sierra Blue", came from a post's stretch ending five words after "iPhone13".

**Fix.** The words are counted as typed. A keyword whose parted form outgrows a stretch is also stored with each of its words either as typed or parted, so that it meets the post's own words. All
within the 16 spellings that a keyword may have.

**Wrong guess.** I first gave the extra spellings to keywords of any length. Five keywords of Arabic ligatures would then have needed about 100 KB.

**Tests.** Four rows in `SpellingsTest.aKeywordFindsAnotherSpelling`, of which three failed first.

**Left, with the reason.**

| case | why it stays |
|---|---|
| `x4` finds "2m x 4m" | The post needs the word `x4` for `2m x4m` to find it, as it did in the last release. Matchers compare words, so both go or both stay |
| `r17` misses "225/45R17,91W" | It has the shape of the cable "3G1,5", where `5` must not match |
| A post that spreads a keyword over seven words or more, and joins some of its pieces; a later model met 7 such in 2,500. A known bug in `SpellingsTest` | It needs longer stretches in every post, or matchers that compare across gaps |

I first reworded the manual to allow all three. That only weakened its promise, so it was put back, and they are known issues.

**Cost.** Such a keyword has up to 16 spellings where it had three. A subscription from before the fix keeps the ones that it has.
