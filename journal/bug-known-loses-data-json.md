# A watch resumed from saved results lost the text of their data

**Found by** a model testing the known bugs. Results were saved with `JSON.stringify` and passed as `known`. Older matches then had no `dataJson`, and their long numbers were rounded.

**Cause.** `dataJson` is not enumerable, so it was not saved, and the watch built deltas on the saved matches all the same.

**Fix.** A match has a `toJSON` that keeps the text, and a kept match's `data` is parsed from it again. If a kept match has data but no text, as after
`structuredClone` or a save by an earlier release, the watch asks for whole results. Making `dataJson` enumerable was the first idea. It was dropped because a
program that spreads a match into a post and changes `data` would silently have posted the old text.

**Test.** `watch.test.js`, "saved results keep their data's text".

**Cost.** `JSON.stringify` of a match has its data twice.
