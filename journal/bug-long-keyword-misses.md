# A keyword missed another spelling if either had more than six words

**Found by** a model testing the rules of words. `zx410kw220mm64gb900` missed "zx410 kw 220 mm 64 gb 900".

**Cause.** A post's stretch ended five words after the word that it respells. [The first fix](bug-short-keyword-counted-as-long.md) stored such a keyword with some words as typed and some plain, which takes 2^n spellings.

**Fix.** A keyword has at most 128 bytes, so a stretch now reaches as far as 128 typed characters can. The partly plain keywords are gone, and long keywords get the mixes of hyphens too.
Words that lie within one reach of each other share a stretch, or the time would grow with the reach.

A post whose long stretches pass 448 KiB gets the short ones that it got before. Refusing it would refuse the retry of a stored post.

| not built | why |
|---|---|
| Long stretches for the plain spelling only, and short ones for mixes of hyphens | About a third smaller, by an estimate, but a long keyword that closes one of two hyphens would still miss |
| A stretch only where a keyword can cover two hyphens | A sixth smaller by an estimate, for much more code |
| A stretch from each hyphen of a chain, with all later ones closed | It would cure the first case below, but a list of part numbers would take some 800 KB more |

**Tests.** `SpellingsTest.aKeywordFindsAnotherSpellingThatTakesMoreThanSixWords`, which was the known bug, `theLongestKeywordFindsAnotherSpellingAtEitherEnd` and `aPostWithNoRoomForLongKeywordsStillServesShortOnes`.
Of some 55,000 generated keywords of one to eight items such as "205/55R16" or "USB-C 65W", with at most three hyphens, 24,769 missed before and 34 miss now. None of the 34 has fewer than five items.

**Left.** A keyword that leaves out four hyphens or more misses if it begins or ends inside a chain (`aKeywordMayLeaveOutFourHyphensAndBeginInsideAChain`, a known bug).
A keyword with five sizes and models or more may need over 16 spellings, or a mix of gaps that the post lacks. That is the likely cause of the 34 (`aKeywordOfManySizesAndModelsFindsAnyMixOfTheirGaps`).
A post that got the short stretches is missed as before (`aLongKeywordFindsAnotherSpellingInAPostThatIsFullOfHyphensAndSizes`).

**Cost.** Posts without digits on letters and without hyphens are as before. For others, of made-up words, on a busy machine:

| post | words stored, bytes | time to spell |
|---|--:|--:|
| 150 bytes, a hyphen and a model in 40 words | 230 to 363 | 3 to 11 µs |
| 1,300 bytes of the same | 2,070 to 5,150 | 33 to 134 µs |
| 1,300 bytes, a hyphen in 20 gaps | 2,430 to 9,930 | 45 to 193 µs |
| 16,000 bytes, a hyphen in 5 gaps | 129,000 to 253,000 | 1.9 to 4.5 ms |
| 16,000 bytes of part numbers | 259,000, as before | 5 to 6 ms |
| the worst tried, which is spelled twice | 287,000, as before | 9 to 36 ms |

The feed, the routers and the matchers' bodies carry those bytes. With a whole cluster on three cores, in one run each, a batch of 10,000 such posts of 1,300 bytes took 6.6 s where it took 2.1 s, and one of 300 bytes
1.4 s where it took 0.4 s. Posts and subscribes that the build before had stored were duplicates when retried, and its subscriptions gave the mended answers.
