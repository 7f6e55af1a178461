# An edit of a post that was not yet reworded alerted as `entered`

**Found by** a tester of upgrades, as a lead.

**How it showed.** Between a finalize and a post's rewording, a change of its price alerted as `entered`. After the rewording, the same edit gave `drop`, or nothing.

**Cause.** An alert's cause comes from comparing the remove, which has the old post's stored words, with the new post. A search that matches only today's words saw a post that had not matched before.

| option | verdict |
|---|---|
| Give the remove today's words | Routers and matchers find the old post's holders by them |
| Split the old text again where alerts are judged | A remove has no text |
| **The gateway rewords the post first** | Kept |

**Fix.** While the plan has old spellings, the editor splits each post that it is about to replace. If the words differ, it sends the same rewording as a store node would, and then looks the id up again.

**Cost.** During a rewording only: one more split for each replacing edit, on the gateway's loop, and one more commit for a run that has such posts.

**Test.** `EditorTest.aPostWithOldWordsIsRewordedBeforeAnEditIsComparedWithIt`, which failed without the fix. The simulation's gateways reword too.
