# Plurals found a language's commonest words, missed loanwords, and refused short searches

**Found by** a tester of the searches, who typed what people look for.

**How it showed.**

- `Kanne` found "kann", and `Wanne` in `none` hid every flat whose text says "ab wann". `mercedes gls` found the GL.
- `router` missed "routers" in Spanish, `tv` "tvs" in Portuguese, `motor` "motoren" in Dutch, and `Rad` "Rädern" in German.
- `Kinder-E-Bike für Mädchen` got 400 once it had a language, and so did the tag `de-DE`.

**Causes.** The endings apply both ways, and know no words. [Their figure for false matches](words-plurals.md) is a mean over all nouns, which hides the few for which nearly every match is false.
The treebanks have few loanwords. And there was no step below "every word of every spelling may differ".

**Fix.**

- A form is left out if all its words are on a short list of the language's articles, auxiliaries and the like. The first idea was to leave out such a word wherever it stands. That loses "jerry can" for `jerry cans`, where the phrase leaves no doubt.
- The nouns of two letters are listed. Spanish, Portuguese and Italian take -s after any consonant, Dutch has -oren and -iken, and German has the datives.
- If the forms do not fit, all spellings take turns at the room, last words first. So the refusal is gone.
- The finalize to level 4 gives each old search with a language just today's forms. A respell had only ever added spellings, which would have kept "kann".

**Cost.** The method and the public treebanks are those of [words-plurals](words-plurals.md): `nearwatch bench plurals` on the development and test parts, 0.6.0 and then this change.

| | missed pairs | false matches | forms a word |
|---|---|---|---|
| de | 0.8%, 2.3% | 2.4%, 2.2% | 4.0, 4.4 |
| en | 0.2%, 0.5% | 0.4%, 0.4% | 2.1, 2.1 |
| es | 0.0%, 0.1% | 1.3%, 1.3% | 2.5, 2.6 |
| fr | 0.5%, 1.0% | 1.2%, 1.1% | 2.0, 2.0 |
| it | 0.6%, 0.6% | 1.2%, 1.3% | 2.8, 2.9 |
| nl | 4.2%, 3.7% | 1.4%, 1.3% | 3.6, 3.6 |
| pt | 0.1%, 0.1% | 1.2%, 1.2% | 2.6, 2.7 |

The new misses are nouns that are spelled like a common word: `Wege` no longer finds "Weg", `sons` "son", or `wells` "well". The means hardly show the gain, for the reason that they hid the bug.

**Tests.** `LanguageTest`, `OptionalFieldsTest` and `StoredSearchesIT`.
