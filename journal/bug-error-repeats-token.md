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

**Short tokens.** At first one with under 12 letters and digits was not hidden, since it could be one of the message's own words, and to hide that word would give it away. It is now hidden where an error repeats the request: in quotes, after "got", and in a field's path.
Refusing short tokens would have locked out clusters that have them, and hiding all quotes would have cost their errors the bad value. A caller can tell from a 404 whether its 60 characters hold a token, so a short one is guessed up to 50 times as fast as by trying each.
`TokensTest.aShortTokenIsHiddenWhereAnErrorRepeatsTheRequestAndOnlyThere` failed without this.

**Test.** `SecurityTest.noErrorRepeatsAMisplacedToken`, `noErrorRepeatsATokenThatIsGluedToOtherLetters` and `noErrorRepeatsATokenThatIsAnIdInABatch`.

**Cost.** One pass over the text for each token, in each 4xx other than 429. With keys, an error shows less of a very long word.
