# The clients carry a post's data as text

**Problem.** A gateway checks that `data` is JSON and stores its bytes. The Java client parsed each event into one tree, so a post with
`1e9999999999` ended the watch of all its subscriptions, and one with 1,001 digits made it reconnect for ever. Reading the code showed
quieter losses: repeated keys were merged, `-0.0` and `1e5` were respelled, half a surrogate pair was sent as `?`, and JavaScript
rounded long numbers.

**Decision.** An event is bound without converting anything in `data`. The match holds it as text, and a tree is made only for a caller
who asks. Java copies tokens, which works for any parser, including the one that reads a file's array; a string's escapes may be
respelled. JavaScript cuts the text out of the event, since `JSON.parse` in Node 20 gives no source. Its `dataJson` is not enumerable, so
programs that print or compare matches see what they saw before; [`JSON.stringify` keeps it](bug-known-loses-data-json.md).

Refusing such posts at the gateway was not tried: stored feeds may hold them already, and the API promises any JSON. Raising Jackson's
limit on digits would have cured only one of the two numbers.

**Line breaks.** U+0085, U+2028 and U+2029 are escaped when a post is rendered for streams, once for each post and gateway. Doing it
when a post is stored would have missed stored posts, and changed the bytes by which the log knows a retry.

**Left as it is.** The clients add `op` and `id` to a post, so one within about 60 bytes of 16 KiB is refused, with a clear error, though
`POST /v1/posts` takes it.
