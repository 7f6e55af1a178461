# `dune` found "d'une", and `iphone 3` found "iPhone 3G"

**Found by** the author of [those rules](words-models-and-apostrophes.md), who took both for their price.

## Elisions

**Cause.** An apostrophe between letters may be left out, so that `loreal` finds "L'Oréal". In French and Italian the rest is often another word.

The text is that of the [Universal Dependencies](https://universaldependencies.org) treebanks French GSD (CC BY-SA 4.0) and Italian ISDT (CC BY-NC-SA 3.0), all parts. An elision counts as false if the same text has its joined form as a word, or a name.

| Option | False in French, of 16,863 | In Italian, of 6,353 | Verdict |
|---|--:|--:|---|
| Join all | 1,399 | 319 | The bug |
| Join only before a capital | 101 | 7 | `loreal` would miss "l'oreal", and letter case is promised not to matter |
| **Keep 60 listed elisions apart** | 434 | 10 | Chosen |

The list was drawn from those same counts, so other text will have more. Most of the 434 join to something that is only a name or an abbreviation, such as "n'a" (164) and "s'en" (37).

**What cannot be mended.** "l'aval" and "l'oreal" have the same shape, and only a dictionary of words and brands says that one is meant apart. Either choice is wrong for one of them, so the manual states the rule.

**A wrong first try** judged the words on the two sides of any joint, and so parted "S-E" as if it were "s'è". `DefinitionTest` caught that. `Words` now notes which joints are such apostrophes.

## Generations

**Cause.** A `g` after a number is taken for grams, so the number also stands alone.

**Fix.** "3G", "3GS", "4G" and "5G" are models. So `gold 5` no longer finds "Gold 5g", though `gold 5 g` does. "Nexus 5X" and "Stuhl 4x", or "Golf 16V" and "Akku 36V", again have the same shape, and stay as they were.

**Cost.** Posts get these words from format level 4, and the finalize rewords the old ones that differ.

**Tests.** `SpellingsTest`, and `StoredSearchesIT` for the old posts.
