# `visualc++` missed "Visual-C++"

**Found by** a tester who read the code.

**How it showed.** A hyphen between letters may be left out, but `visualc++` did not find "Visual-C++", nor `visual-c#` "VisualC#".

**Cause.** `+` and `#` stay only on a single letter. So the typed word is `visualc`, while closing the hyphen gives `visualc++`.

**Fix.** Such a keyword gets both spellings, if its 16 have room. Posts are split as before, so no stored post misses, and any release matches the new subscribes alike. That is why it needs no format level.

**Test.** Two rows of `SpellingsTest`.

**Cost.** `disney+` has one more spelling. A stored subscription with such a keyword must be made again to gain it.

## Should it wait for `finalize`?

The maintainers' rule put spellings under the format level, so we tried a real cluster with a gateway, a matcher and a store node of each release. Sixteen subscriptions to four such keywords went through either gateway.
Both matchers gave the same results, fills from the store agreed with them, and each retry through the other release got the first id. `OptionalFieldsTest.aRetryIsKnownWhateverSpellingsItsGatewayGivesIt` pins the last.

The releases differ only in which spellings a new subscription gets, and it keeps those for good. A gate would make them agree, by giving every subscription before `finalize` the old miss. So there is none, and the rule now says when none is needed.

The run also showed a cost. A post's typed "VisualC#" is just `visualc`, so `visual-c++` now finds it, as `visualc++` always did.
