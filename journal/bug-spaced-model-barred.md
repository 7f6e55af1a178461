# `x3` missed "BMW 2.0T X 3"

**Found by** a model testing [the fix that tells sizes from models](bug-size-read-as-model.md), which caused it. The build before found all five of its texts.

**How it showed.** `x3` missed "BMW 2.0T X 3", `x5` "3.0L X 5", `x1 carbon` "14 inch X 1 Carbon", `x6` "Bj. 2019. X 6", and `2 jahre` "Galaxy S 9,2 Jahre". Stored subscriptions missed them too.

**Cause.** An `x` after a number with a unit is taken for a times sign, and `l` and `t` count as units, as in "30L x 5H". One digit before a comma is taken for the start of a decimal.

**First fix, in part.** A side's letter did not count after an engine's size. The other three were left, since sizes seemed commoner than such models. That was the wrong scale:
stored subscriptions must go on finding what they rightly found, and a missed post is worse than an extra one.

**Fix.** A bar now needs proof.

- An `x` is a times sign only between two lengths of one kind: metric, imperial, or sides such as "24W x 36H". The rule for engines and the rule for what may stand in the gap are gone.
- After a letter, a comma marks decimals only before a metric length.
- An `x` that is typed on its number is never barred.

A comparison with 8cd0e2e on made-up listings, and reading the rule for what else it bars, showed more of the kind, which this mends too:

| keyword | missed | why |
|---|---|---|
| `x6` | "2019 – X 6" | A dash or an emoji is folded to a space, so it looked like "2 x 4" |
| `19 zoll`, `2 in box`, `x5` | "A4,19 Zoll", "S21,2 in box", "2019 X5,20 Zoll" | Any unit of length made decimals |
| `x2,5m`, as 8cd0e2e stored it | "2m x2,5m" | Its first word was barred |
| `x5` | "٢٠١٩,X 5" | Digits of other scripts had come to count before any sign |
| `1,5٢12,5` | "s 1,5٢12,5" | The number was judged by its ASCII part |

| not built | why |
|---|---|
| Delete all bars | The manual says that `x4` does not find "2m x 4m" |
| Any unit on both sides | `x5m` would miss "20 Zoll X 5 M" and "3L X 5 M", and `x1` "14 inch X 1 in black" |

**Tests.** `SpellingsTest.whatOnlyLooksLikeASizeIsFound`, which failed first. `SpellingsPropertiesTest` had let a stretch of a text with a size have its gaps anywhere at digits. It now
builds the three parted readings by patterns of its own, and each stretch must be a run of one. Half of its texts are now dense with sizes. That showed that its other half,
"every run is found", was false for "h1,80m" since the first bar, and had passed only because its texts had no `m`. It now leaves out just those decimals.

**Cost.** As in 8cd0e2e, `x4` finds "2m x 4", and `5 kg` finds "Gr. M 2,5 kg". "40cm X 5M" is still a size, and "A4,21 cm" a length. Posts that are stored keep their bars.
