# One ordinary search made a restore refuse to add a store

**Found by** a tester of upgrades.

**How it showed.** A search of 0.5.0 with `"none": ["levis"]` held "Levi's jeans". By today's rules that post has the word, so `restore` stopped, and told the operator to end the search. So it did for `"all": ["bmw 320"]` and "BMW 320d". It named one position at a time.

**Cause.** A search keeps an old post by a mark that both get. That stood only among the keywords, and so could not get a post past a filter.

**Fix.** The mark now also stands in each entry of `all`, and at the head of `none`, where it lets the post off the spellings that follow. The engine and the store both know that rule. Searches of one kind share their marks, so the mark of a post that was passed over comes first, and wins.

| Other option | Why not |
|---|---|
| Keep the new spelling from the post | It may be the very word that was typed: `"none": ["levi's"]` of 0.5.0 held "Levis jeans". No new search would find that post by it |
| Keep the new spelling from the search | That is [the other bug](bug-new-store-forgets-spellings.md), for the life of the search |
| Let the result change | The manual promises that none does |

A refusal is left for a search that has no room for a mark, with 80 spellings of its keywords or 240 in all. It now names all such searches.

**Cost.** Two bytes are compared when a word of `none` has been found. No format changes, but 0.6.0 takes the mark for a word of `none`. So a cluster that has such a search must not go back to that release, which refused its backup anyway. The restore cannot raise the format level for it, since the machines with only log nodes never found the store.

**Tests.** `OldFiltersTest`, whose three cases failed with the old marks.
