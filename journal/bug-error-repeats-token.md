# An error repeated a misplaced token

**Found by** a tester of limits and access.

**How it showed.** `?min_position=1?token=r1…`, with a second question mark for the ampersand, got a 400 that quoted the whole value. Errors end up in logs and bug reports.

**Cause.** Errors quote what was wrong, and only the places where a token belongs were exempt. A path, a parameter's name and a header did the same.

**Fix.** `TokenMask` goes over each error on its way out, so no single message has to think of it. It hides whatever has a read token's shape or follows `token=`, and each bearer token that stands whole anywhere in the text.
That is found by a rolling hash of its letters and digits, since a URL turns `+` into a space and drops a last `=`.

Quoted values are cut at 60 characters, so part of a token may show. On a cluster with keys, only seven characters are kept of a word that was cut.

**What failed.** Our first idea was to hide any text that begins like a known token. That would have let a caller without any token learn one letter by letter from the 404 of a path.
The first fix that we built sought tokens among the words of the URL and the headers. A tester of the operator's tools then got three of 80 misplacements repeated: two were glued to other letters, and one was in a batch's body.
The place to search was the error, and not the request.

**Left.** A token with under 12 letters and digits is not hidden, since it could be one of the message's own words. `nearwatch keys` makes none so short.

**Test.** `SecurityTest.noErrorRepeatsAMisplacedToken`, `noErrorRepeatsATokenThatIsGluedToOtherLetters` and `noErrorRepeatsATokenThatIsAnIdInABatch`.

**Cost.** One pass over the text for each token, in each 4xx other than 429. With keys, an error shows less of a very long word.
