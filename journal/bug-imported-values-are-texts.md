# Imported prices and tags were stored in forms that no filter matches

**Found by** a tester of imports.

**How it showed.** `79.90 USD` and JSON's `"79.90"` became texts, a price object lost its name, `["red","blue"]` became one text, a chosen member that no row had was ignored, and R's `NA` became a word that each match needed.
The headings `Expires At` and `Within M` went unused. Each load exited with 0.

**Cause.** Whatever was not plainly a number was a text, with no word.

**Fix.** Such a row is rejected, with the type that reads it: `price:number`, `:text`, `:boolean` or `:members`. Other texts that a filter may well miss get a note.

- **Why not just read `79.90 USD`?** Every listing that 0.4.0 had stored would then be edited by the upgrade, and alert. For the same reason `--replace` asks about `Expires At`, which other imports read.
- **JSON's `"80"`** may be a price, and `"10115"` is a postcode. Asking about both would stop sound loads. So a text with digits is rejected if it has a currency or its name is a price's, and otherwise noted. The name never decides a value.
- **`NA` has its own option.** Under `--null missing`, an SQL export's honest `None` would have vanished.

**Tests.** `ListingColumnsTest`.

**Cost.** Such files need an option that they did not need before.

**The fix had a bug**, which its tester found. Any two capitals could stand before a sign, for the sake of `US$`, so `250 K€` was 250. The prefixes are now listed, and `99¢` is no longer 99.

**Numbers with a unit,** such as `65,5 m²`, then had no type that read them. To drop any words would misread `450k` and `12,50 €/m²`, and a unit that the whole column shares may be `k`. So the user names it, as in `size:number(m²)`. The rejection does not fill in the cell's own words, since they would get pasted. (`ListingColumnsTest.onlyAUnitThatIsNamedIsLeftOut`.)

**The advice to load a list of tags as keywords was wrong.** `all` tests the text too, so a search for `balcony` found "sadly no balcony". The manual and the rejection now advise one boolean attribute for each tag.
