# `explain`, and one token for several searches

- **The token holds its ids**, 45 bytes each, so it needs no storage, and `/v1/events` needs no other parameter. Fifty fit the 4 KiB of a URL.
  A token for an owner would be short, but every connection would then list from the store, and new searches would not join an open stream anyway.
- **The JavaScript client still takes turns.** The token makes that needless for one page with many searches, but not for a page in many tabs.
- **`explain` reads the post, the result, and the post again.** The store cannot be asked as of a position, and a rank is only right if the same
  version was live when the result was read. After three tries that all met an edit, it answers 503.
- **It has a test of its own for each field** (`Mismatches`), made of the same parts as the engines' tests. Those stop at the first failure.
- **It works out a revision's spellings itself.** A read gives the first subscribe, so at first a respelled search was judged by its old words.
  Only respelling writes revisions, and it depends on the subscribe alone. Once anything else writes them, the read must carry the revision.
- **A read token may not ask**, since it could otherwise find the place of any post by its distance.
