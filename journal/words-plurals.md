# Singulars and plurals

`bike` did not find "bikes". A search may now have a [`language`](../docs/reference/words.md#singulars-and-plurals).

## Where the forms go

| Option | Verdict |
|---|---|
| Stem each post | A post has no language, so it would need seven stems a word, and every old post a rewording |
| **More spellings of the keyword** | Chosen. Only the gateway knows of it, and a search without a language pays nothing |

`SearchSpellings` makes them, for a new search and for one that is respelled. `explain` reads the stored spellings, so it cannot differ.

## Whose rules

A library was the first choice. But stemmers only shorten words, and spellings need the way back. We found no Java library that gives plurals in these seven languages.
So Lucene 10.6's stemmers were tried in two ways: alone, as if posts were stemmed, and as the judge of forms that a table of endings proposes.

The text is the development and test parts of seven [Universal Dependencies](https://universaldependencies.org) treebanks, as of November 2026. Their lemmas and numbers are the labels.
They are English EWT, German GSD, French GSD, Dutch Alpino and Portuguese Bosque (CC BY-SA 4.0), Spanish AnCora (CC BY 4.0) and Italian ISDT (CC BY-NC-SA 3.0). None of it is in this repository.

- **Missed** is the share of the nouns' pairs of a singular and a plural in which one does not find the other.
- **False** is, on average over all nouns as keywords, the share of the words found that another form brought, and that have another lemma.

| | pairs | table: missed | false | forms a word | Lucene's stemmer with the fewest misses | missed | false |
|---|---|---|---|---|---|---|---|
| en | 432 | 0.2% | 0.4% | 2.1 | Snowball | 2.1% | 9.9% |
| de | 133 | 0.8% | 2.4% | 4.0 | light | 3.8% | 4.6% |
| fr | 590 | 0.5% | 1.2% | 2.0 | light | 0.7% | 10.1% |
| es | 1,057 | 0.0% | 1.3% | 2.5 | plural | 1.5% | 1.3% |
| it | 323 | 0.6% | 1.2% | 2.8 | Snowball | 7.4% | 15.6% |
| nl | 189 | 4.2% | 1.4% | 3.6 | Snowball | 25.4% | 4.5% |
| pt | 697 | 0.1% | 1.2% | 2.6 | light | 14.5% | 4.8% |

`nearwatch bench plurals --language DE FILE...` gives the table's figures. Lucene's come from a scratch program that counts alike. It got words without accents, as posts store them, which some of its rules need.
As a judge, on the training parts, the stemmer with the fewest misses added 0.3 to 20 points of misses, and took away at most 0.3 of false matches. So **the tables stand alone**, at about 50 lines.

The tables were mended once after a look at their errors in the training parts, whose words overlap with these. Rare nouns are missed more often than the table says.
Most false matches are verbs and adjectives that look like a noun's other form, such as *Gewinn* and *gewinnen*.
German's -er is limited to a list of nouns, since it made *Spieler* of *Spiel*.

## In listings

The 500 commonest words of the titles of 10,591 Craigslist ads ([CraigslistBargain](https://github.com/stanfordnlp/cocoa), He et al. 2018) found 218,638 ads without a language, and 8.4% more with `en`.
A random 100 of the added matches are model-labelled: 76 are the noun's other number, 15 the same verb with an -s ("comes"), and 9 have another meaning (`lot` and "lots of", `utilities` and "sport utility"). No listings in the other languages were at hand.

## Phrases

A phrase has the product of its words' forms, and a record takes 80 spellings in a list. Four German words can have over 250.

| Option | Verdict |
|---|---|
| Refuse such a search | It would refuse ordinary phrases, for a reason that their writer cannot see |
| A spelling with choices for each word | It would change how engines, routers and the store find phrases |
| **As many words differ at once as there is room for** | Chosen. A text seldom differs from a keyword in more than two words, and Romance phrases, where all words agree, have few forms |
