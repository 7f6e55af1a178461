# A record that no store node can read keeps its neighbours from being erased (open)

**Found by** a tester of the store. With one block bad on both store nodes, an ended subscription was still in the files of two new nodes after `erase_seconds`. `problems` said so, but its remedies could not help. It now names one that does.

**Cause.** A [scarred segment](bug-unreadable-record-stops-shard.md) is never written anew, and is fetched whole.

**Considered, and not built.**

- Zeroing the removed records in place. A subscription's place is also in its row and in the table of pins, and a post's words are in the postings. Those blocks are shared with live docs, and would need new checksums in a file that checkpoints and kept folders share.
- Writing the segment anew with a hole. Its rows and its columns of attributes are made from the record, so a filter could then pass over the post wrongly instead of waiting for it.

The segment is written anew as soon as its unreadable records have been removed.

**Test.** `LastingDamageTest.theRemovedPostsBesideThemAreErased`, which is expected to fail, and passes without the damage.
