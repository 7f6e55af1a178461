# A late reader of alerts chased the trimming for ever

**Cause.** The `oldest` of a 410 comes from [the roster](bug-alerts-gone-on-one-log-node.md), which is about a second old. With an
`alert_retention_seconds` of 32 or less, the log let its feed go each second. So `oldest` was gone by the time it was told, and a
reader that went on from there got another 410 a second later: eight in a row in
`AlertRetentionTest.theFeedIsKeptForTheRetentionAndNoLonger`. It looked like a stuck shard, and passes that work ahead were
suspected. They had no part in it.

| Option | Verdict |
|---|---|
| Tell what the log node that refused the pass said | One with a short disk would make the reader skip what the others have |
| Tell a position ahead of the roster's | It skips alerts that are still there |
| **Let the feed go in steps of at least 4 s** | Chosen. All log nodes step at the same tick, so `oldest` stands for longer than the news takes |

The default's steps are 45 minutes, and have not changed.

**Left.** Where bytes bound the feed, as on a short disk, a file goes whenever one is filled. A feed that fills one each second
(32 MiB by default) could still outrun a late reader in this way. Each 410 tells it of the gap.
