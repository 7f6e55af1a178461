# One gateway's slow clock removed confirmed posts

**Found by** a tester of the store, on real processes.

**How it showed.** With `post_lifetime_seconds` at an hour and one gateway's clock two hours slow, a `PUT` got 201 and was removed as expired within a second. The cluster was `healthy`.

**Cause.** The parser stamped the post with that gateway's clock plus the lifetime. Three clocks guarded the other end of the comparison.

**Fix.** `Expiries` stamps it by [the time of most hosts](time-by-most-hosts.md), and refuses until that is known. The stamp moved from the parser's thread to the loop. Had the parser refused, one line of a batch could have
failed and a later one passed, and a client's resend would have turned their order round.

That also ends a second bug, which a tester found with right clocks: the first lines of a batch that took 36 s to send had lost 36 s of their life. The stamp is now made after the upload, and after the wait for the caller's share.

**Test.** `WrongClocksTest`, for a slow and a fast host, and for a gateway that starts on a slow clock.

**Cost.** With a lifetime, each post is copied once more, on the gateway's loop, and a gateway that starts refuses such posts for up to 750 ms. Neither was timed.
