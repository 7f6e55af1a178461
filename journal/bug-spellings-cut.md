# Posts full of hyphens lost spellings, or were refused

**Found by** the model that added the [mixed spellings](bug-hyphen-chain.md), and by one testing them with a list of part numbers.

**How it showed.** Past about 4 KB of dense hyphens, a keyword that closes only some of them missed. A list of 15.5 KB got 400, and so did the retry of such a post that 8cd0e2e had stored.

**Cause.** A record had 16 bits for the length of its words. Any three hyphens in a row can be closed in eight ways, so no encoding in plain words fits 16 KiB into that.

| 16,000 bytes of made-up | all spellings, bytes | fit 64 KiB up to |
|---|--:|--:|
| prose, a hyphen in 20 gaps | 29,000 | all |
| prose, a hyphen in 5 gaps | 126,000 | 8,000 |
| HTML with styles | 119,000 | 8,750 |
| web addresses | 147,000 | 7,000 |
| part numbers such as AB-CD1234 | 259,000 | 4,000 |

**Fix.** A long form of the post record takes 448 KiB of words, and nothing is cut. It is marked by the old greatest length and a line feed, with which no stored words begin,
so old records read as they did. A matcher stores such a post without its other spellings, so results, streams and bodies are no larger than before.

| not built | why |
|---|---|
| Refuse what does not fit 64 KiB | By the table it would refuse posts that users bring, and that the releases took |
| Compare across joints in routers and matchers | Terms are spans of the record, in every message and in the hottest loops |

**Tests.** `SpellingsTest.aKeywordMayCloseSomeHyphensOfAPostThatIsFullOfThem`, `WriteParserTest.theLongestListOfPartsKeepsAllItsSpellingsAndItsText`, `RecordsTest` and
`HeavyTickTest.aLongPostIsMatchedByItsLastWords`. The tests of the cut and of the refusal now hold the new limit. A property of
`SpellingsPropertiesTest` had let a stretch have its gaps anywhere once a post had a word like "55r16"; it now allows just the one before the letter.

**Left.** Some thousand distinct, hyphenated Arabic ligatures still pass the limit, and are refused, also as a retry of what 8cd0e2e stored.

**Cost.** Such a post takes up to 28 times its size in the feed and on its way to the matchers, where it took 5. The links `feed-write`, `feed-read` and `routes` have new versions. Ordinary posts
gain one comparison wherever their words are found, which was not measured.
