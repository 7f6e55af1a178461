# `visualc++` missed "Visual-C++"

**Found by** a tester who read the code.

**How it showed.** A hyphen between letters may be left out, but `visualc++` did not find "Visual-C++", nor `visual-c#` "VisualC#".

**Cause.** `+` and `#` stay only on a single letter. So the typed word is `visualc`, while closing the hyphen gives `visualc++`.

**Fix.** Such a keyword gets both spellings, if its 16 have room. Posts are split as before, so no stored post misses, and any release matches the new subscribes alike. That is why it needs no format level.

**Test.** Two rows of `SpellingsTest`.

**Cost.** `disney+` has one more spelling. A stored subscription with such a keyword must be made again to gain it.
