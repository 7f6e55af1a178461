# An error repeated a misplaced token

**Found by** a tester of limits and access.

**How it showed.** `?min_position=1?token=r1…`, with a second question mark for the ampersand, got a 400 that quoted the whole value. Errors end up in logs and bug reports.

**Cause.** Errors quote what was wrong, and only the places where a token belongs were exempt. A path, a parameter's name and a header did the same.

**Fix.** `TokenMask` goes over each error on its way out, so no single message has to think of it. It hides whatever has a read token's shape or follows `token=`, and each word of the URL and headers whose digest is a bearer
token's.

Quoted values are cut at 60 characters, so part of a token may show. Our first idea was to hide any text that begins like a known token. That would have let a caller without any token learn one letter by letter from the 404
of a path. So a part is hidden only if the request holds the whole.

**Left.** A bearer token that is not the request's own and stands only in its body, as the value of a field, is quoted like any other value. So is one of under 16 characters.

**Test.** `SecurityTest.noErrorRepeatsAMisplacedToken`.

**Cost.** A few digests for each request that gets a 4xx other than 429.
