# An equal put alerted if its unreadable post had an earlier release's words

**Found by** a review of [the first fix](bug-unreadable-post-false-alert.md), which admitted it.

**How it showed.** A post from before an upgrade is damaged on every node, so nobody can reword it. An equal put has today's spellings, its digest differs, and every search that it matches gets `unknown`.

**Fix.** The gateway spells the new post as each earlier format level did, and compares those digests too. If one agrees, it has the old post's exact words. The remove is made from those, and the new post is marked as no news, as a reworded one is.

| Option | Verdict |
|---|---|
| A digest of the text as it was sent | The segments that earlier releases wrote have none, and those are the ones that matter |
| Only the exact remove, without the mark | A search that matches only a new spelling would get `entered`, which a readable post never gives |

**Cost.** Up to three more splits of one post, only if it replaces an unreadable one. If such a put changes only `data`, `/v1/changes` does not call that an edit.

**What nothing can fix.** If the new post really differs, the cause depends on whether the old one matched, and on its price. Two old posts, of which one matches and one does not, can leave the same bytes on every disk but for 128 bits of digest,
and those cannot be undone. So any rule that sends or withholds the alert is wrong for one of them. `unknown` says just what is known.

**Test.** `EditorTest.anEqualPutIsNoNewsThoughItsUnreadablePostHasAnEarlierLevelsWords`.
