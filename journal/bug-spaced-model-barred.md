# `x3` missed "BMW 2.0T X 3"

**Found by** a model testing [the fix that tells sizes from models](bug-size-read-as-model.md), which caused it. The build before found all five of its texts.

**How it showed.** `x3` missed "BMW 2.0T X 3", `x5` "3.0L X 5", `x1 carbon` "14 inch X 1 Carbon", `x6` "Bj. 2019. X 6", and `2 jahre` "Galaxy S 9,2 Jahre". Stored subscriptions missed them too.

**Cause.** An `x` after a number with a unit is taken for a times sign, and `l` and `t` count as units, as in "30L x 5H". One digit before a comma is taken for the start of a decimal.

**Fix, in part.** A side's letter does not count after one digit, a point or comma, and one digit, which is how engines are sized. So `x3` finds "2.5W x 3H" again.

**Open.** The other three have the shape of "14 inch x 1 inch", "90 x 6" and "B 9,2". The first fix stays, since sizes with spaces seem far more common in listings than such models. That was not counted.

**Tests.** `SpellingsTest.aModelIsFoundAfterAnEnginesSize`, which failed first, and `aModelWithASpaceIsFoundAfterALength`, which is expected to fail.
