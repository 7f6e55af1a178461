# An equal put alerted if no store node could read the live post

**Found by** reading the code of alerts. The remove of a [stand-in](bug-unreadable-post-cannot-leave.md) has no words, so the old post was taken to match nothing, and its replacement was `entered` for every search that it matched.
A nightly load puts every listing again, so that was the likely case.

**Two causes.** The store gave a stand-in even if only the post's renewal was unreadable. It now gives the post itself with its first expiry, and an equal put writes a new renewal, which ends the bad one.

If the post itself is lost, nothing said what it had matched.

| option | verdict |
|---|---|
| Send no alert | Loses the alert for a post that did enter |
| Refuse the put until the post is withdrawn | No guess, but a load of all listings would no longer mend the store, and the `new` that follows is the same alert under another name |
| Judge the old post by the postings and columns | Those are hashes and codes, with no order of words. The judge is also another shard, up to a day later |
| A flag in the new post, "equal to the last" | A new format of the feed, and the remove would still be blind |
| **A digest, and a cause that says what is known** | Chosen |

A segment has 128 bits of SHA-256 over each post's place, words and attributes, which are all that a remove has. The stand-in carries them. If the new post has the same, the gateway makes the remove from the new post.
That remove is exact, so nothing after the gateway needed to change, and no matcher has to look through all its subscriptions. With fewer bits, a writer could make two posts with one digest, and have a remove sent to the wrong groups.

Any other replacement of such a post has the cause `unknown`: it matches, and may or may not have matched before. That is also so for an equal put whose words are now spelled differently.

**Cost.** 16 bytes for each post, and one more SHA-256 each time that it is written.

**Tests.** Three in `UnreadablePostsTest`.
