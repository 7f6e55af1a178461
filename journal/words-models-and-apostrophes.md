# A letter after a number, and apostrophes that are left out

**Problem.** `iphone 6` found "iPhone 6s": in 10,591 public classified ads, 73 of its 263 matches named only the 6s. `levis` missed "Levi's".

## Models

A post's "6s" is also read as `6` `s`, so that `128 gb` finds "128GB". Every stored keyword `iphone 6s` is spelled `iphone 6 s`.

| Option | Why not |
|---|---|
| Keep the letter on the number in posts, and give keywords both spellings | Every stored `iphone 6s` would miss new posts until it is respelled, which with a store takes a restore |
| Give the keyword `iphone 6` a hidden `none` of `iphone 6s` | It would drop "iPhone 6 and iPhone 6s", and needs 18 entries for each number |
| **A mark after the number, at which no keyword ends** | Chosen. It mirrors the bar, before which no keyword begins |

The mark is `Respelling.HOLD`. A phrase may pass it, so no stored keyword that names the model loses a post. It costs one test for each byte of a way in `KeywordScan`, and one
more row in `LetterBits`. Release 0.5.0 would read it as a letter, so it is written from format level 3.

Which letters are units is a judgement: `g h k l m v w x`. So `36` still finds "36V" and `90` "90x 200", while `iphone 3` still finds "iPhone 3G" and `nexus 5` "Nexus 5X".
The price of the rule is that `bmw 320` no longer finds "BMW 320d". Nothing in the text tells a variant from a successor. Of the recorded finds of 0.2.0 and 0.3.0, two are lost, and both are of this shape.

The plain twin first judged "13O'Neill" after closing the apostrophe, and found `13` there. Sizes are judged before joints are closed, and so is this.

## Apostrophes

| Option | Why not |
|---|---|
| Give each keyword that ends in `s` a spelling with the `s` apart | It needs no change to posts, but makes every plural a phrase, finds "Model S" for `models`, and misses "O'Neill" |
| **An apostrophe between letters is a joint, as a hyphen is** | Chosen. Older matchers know joints, so it needs no level |

Joining makes other words of some contractions: "she'd", "we'll", "we're". Those three endings are left apart. French elision has the same fault, so `dune` finds "d'une", and no short list covers that.
A keyword that had at most 16 spellings must still be taken, so one that now has more keeps its apostrophes. Posts that were stored before keep their words.
