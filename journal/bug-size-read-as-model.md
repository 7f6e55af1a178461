# `x4` found "2m x 4m", and `r17` missed "225/45R17,91W"

**Found by** a model testing the rules of words. A generator of listings, which puts the manual's examples side by side in random spellings, then showed more of the kind:

| keyword | wrongly | text |
|---|---|---|
| `5 m`, `38` | found | "2m x 2,5m", "USB-C 2,5m", "L 2,38 m", "H2,5m" |
| `x4`, `1012` | found | `2" x 4"`, "١٠-١٢" |
| `r17 91w runflat`, `s23`, `2,5 m` | missed | "225/45R17 91W Run-Flat", "S ٢٣", "2m x2,5m" |
| `usbc 65w hi fi tshirt s23` | missed | "USB-C 65W Hi-Fi T-Shirt S 23" |

**Cause.** A post joins any single letter to the number after it, in case it is a model. "2m x 4m" so has the stretch `2 m x4 m`, and "L 2,5m" has `l2 5 m`. The stretch cannot go, since
a stored `2m x4m` finds the post in no other way. [It was held](bug-short-keyword-counted-as-long.md) that both matches stay or both go. The misses came from readings that were never combined:
a model inside a word was parted only with all hyphens open, and the gap of "S 23" used up one of the three hyphens that may be mixed.

**Fix.** A post can **bar** a word: a phrase may go through it, but no term begins there. A last field lists the barred words, and `TermFinder`, through which all terms come, skips them.
So `x4` is barred in `2 m x4 m`, and `5` in `l2 5 m`. That mends stored subscriptions too. While the stretches are written, the doubtful letter is replaced by a mark, which
survives every closing and parting, and `Bars` then reads what became of it.

A comma after an inner model parts two numbers, unless one digit stands before it ("3G1,5") or a unit of length after it. Parted readings get all mixes of hyphens, and hyphens are also mixed without the letters' gaps.

| tried first | why it went |
|---|---|
| A new `x4` is stored as `X4`, and a post has that word only for a true model | Built. Stored subscriptions stayed wrong, and it needed a second pass over the post |
| No joint before a decimal | Built. The generator showed that a stored `2m x 2,5m e-bike` lost "2m x 2,5m ebike" |
| Any `x` after a word with a digit is a times sign | `x4` lost "128GB X-4" and "2019, X 4" |

**Tests.** 30 rows of `SpellingsTest`, of which 17 failed first, its `aStoredKeywordFindsASizeThatItSpellsAsAModel`, and `TermsTest.noTermBeginsAtABarredWordButAPhraseGoesThroughIt`. In 60,000 generated
pairs, no keyword as 8cd0e2e or the build before stored it lost a match. In 300,000 pairs of random fragments 45 did, and the six that were read are wrong matches such as these, or have digits of another script beside a hyphen.

These bars made keywords miss posts, and [were narrowed](bug-spaced-model-barred.md).

**Left.** `x4` finds "2m x4m", and `4` a Cyrillic "А4". A bar would mend each, and make a stored keyword miss a post that it rightly finds:

- `x4m` is stored as `x4 m`, and must find "2m x4m", which has that very word. A bar on `x4` stops both.
- In other scripts one letter on a number is often a word, as in the Arabic "ب500" or the Russian "с10 до 18", where `500` and `10` are right. A list of the letters that begin models would be a guess.

**Cost.** One more byte is read for each post, and one bit for each word. That was not measured. For the longer records, see [bug-long-keyword-misses](bug-long-keyword-misses.md).
