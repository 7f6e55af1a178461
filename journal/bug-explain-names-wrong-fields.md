# `explain` named fields that the post passed, or that the search lacked

**Found by** a tester of the searches, in 24 of 175 random explanations.

**How it showed.** A post outside an `area` also failed `within_m`. A search with `all` and no keywords failed `keywords`. One that only alerts, with `existing`, failed `since`.

**Cause.** `explain` judged the stored record, which is made for the engines. It folds an area into the cap on distance, moves the first of `all` into the keywords' place, and keeps `existing` only with a `k`.

| Option | Verdict |
|---|---|
| Keep three more facts in the record | A new format, and old searches would stay wrong |
| Parse the body as a new search, and judge that | It would go by today's spellings, where results go by the stored ones |
| **Take the spellings and the filter from the record, and the three facts from the body** | Chosen. The body has every field as it was sent, in all releases |

The result is `AskedSearch`, the one plain rule for a match. A restore that adds a store can put a mark into `none`. That now counts as `keywords`, since it stands for a post that lacked them.

**Tests.** `OptionalFieldsTest.aPostFailsOnlyFieldsThatWereAsked`. `MatchingRuleTest` holds the matchers, the store and the alerts to the same rule, with 150 typed searches and 160 puts for each of four seeds. It found no disagreement.
The rule shares `Where` and the finding of one spelling with them, since those are written once and have plain twins of their own (`ListsTest`, `DefinitionTest`).
