# The Kafka sink misread a database's changed rows

**How it showed.** With records written by hand in Debezium's forms, a row with `__deleted` stayed live, a price of `"HzY="` or `"79.90"` missed every range, `{"id":7}` became an id, a placeholder became a description, and a listing left as its last day began. None made a dead letter. Debezium itself was not run.

**Cause.** The sink copied fields as they were. The importer had learnt to doubt values, and the sink had not.

| option | outcome |
|---|---|
| Tell users to add Connect's transformations | The default stays wrong, without a word |
| Give the sink rules of its own | Two sets drift apart, and a nightly load would then edit what the sink wrote |
| Depend on the importer | It needs Java 25 and the gateway, and a worker may run on 17 |
| **A module `clients/values` for Java 17** | Chosen. Only the splitting of keywords, which needs ICU, and the spreadsheets' ids stay in the importer |

**One difference.** The importer prints a note for a price such as `free`, and somebody reads it. Nobody watches a sink, and `AYag`, which is 1000.00 in Base64, cannot be told from a word. So there such a value is refused.

**A first version guessed.** It read `{"id":7}` as `7`, and withdrew on `deleted`, `is_deleted` and `deleted_at`, by default. A connector of 0.5.0 would then have posted each listing again under a new id, which alerts and strands the old post, or withdrawn rows for a column that means something else. Both are now dead letters until `values.ids` or `fields.deleted` says what is meant. Debezium's `__deleted` and a delete's operation mean one thing, so they withdraw unasked.

**Not done.** The sink could fill in a placeholder from the live post. But a post's text is several fields joined, and on a replay the live post is of another time. A day with no zone could be taken as UTC, which is a guess of up to 14 hours.

**Left.** With no schema, an untyped attribute that is no price and has Base64 with no padding passes for a word. So does a placeholder that the source has renamed.

**Tests.** `PostMappingTest`.
