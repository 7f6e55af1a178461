# After a store node had mended itself, a resumed stream kept a withdrawn post

**Found by** a tester of the store.

**How it showed.** A post was damaged on every store node, and was withdrawn while its readers were away. The store mended itself. Up to 30 of 30 readers then resumed, got no result, and got a `progress` far past the withdrawal.

**Cause.** A mend leaves a record out on the word of a later checkpoint, and then follows the feed from the earlier one. It claimed to know its past from there. When the remove came, it found no post and noted nothing. So it answered that nothing had left, and the matcher believed that over its own date.

The tester suspected the same of a lost segment and of blanks, but six tries on real processes had held. Both are true: the two tests below failed.

**Fix.** A remove that names a post of which the copy has no doc at all moves the start of its past to that remove. The answer for any span that holds it is then "not whole", and the result is sent.

| Other option | Why not |
|---|---|
| Begin the past at the furthest checkpoint that the mend trusted | It leaves out blanks, and rests on the mend naming all that it trusted |

**Cost.** The remove of a post that no node can read, and whose id is lost, goes to every shard. All of them now forget their past at it, so the resumes of the next minute may repeat a result.

**Tests.** `MendedPastTest`, for a lost segment and for blanks.
