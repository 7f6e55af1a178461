# An imported search lost its area or its pause

**Found by** a tester of imports.

**How it showed.** With the polygon in `geometry` or `geom`, or with `is_paused`, the import ended with 0, and the searches alerted for listings 500 km away, or though they were paused.

**Cause.** Nothing looked at what an unused column held.

**Fix.** `UnusedLimits` goes by the values. A shape in GeoJSON, WKT, WKB or a list of points, a box, a radius, or a value that says "off" in either sense refuses the file, and names the `--column` that settles it. Names alone would have refused a `geom` that is the pin, a `state` that is Ohio, and an `active` that is always true. To use such a column unasked was rejected too: `active` means the opposite of `paused`, and a shape may be the user's town.

**Cost.** A file of searches with unused columns is read once more. A live feed cannot be refused, so it rejects the row.

**A tester of the fix** showed that a plain `radius` still had only its old note. That note is now the refusal.

**Later: an expiry, and a field that has a column already.** `valid_until` still had only a note. And any column for a field ended all doubt of others, so `deleted` passed beside a `paused` that was false, and even after the user had named `is_paused` as the refusal asked.
Doubt now goes by the row: it ends only if that row is limited by the field, or the user has said to do without it. A file of posts keeps the note, since such a column goes into its `data` and alerts nobody.

**Left.** A column in another language, such as `pausiert`, is only listed as unused.

**Test.** `UnusedLimitsTest`.
