# Journal

Each entry records one decision or investigation: the problem, the options with their numbers, the choice, and the wrong guesses. Begin with
[the key decisions](#the-key-decisions). The other entries follow by subject, and those on single bugs, which are over half, come last.
[state-of-the-fixes](state-of-the-fixes.md) says where each known bug stands.

An entry describes the code as it was when it was written, so its class names, paths, terms and figures may have changed since. The
[manual](../README.md#manual) describes the present. **Superseded** marks an entry whose design or figures have been replaced.
[reports/](reports) has the raw output of the runs on separate machines. Where an entry names a tester, a reviewer or an author, that was a
language model, and not a person.

## The key decisions

Read the [architecture](../docs/architecture.md) first. These entries give the reasons for it.

| Question | Answer | Entries |
|---|---|---|
| Is Raft enough to keep the feed safe? | No. A majority must also agree on a checksum, and a log node that starts asks the others what its disk may have forgotten | [log-forks](log-forks.md), [log-start-gate](log-start-gate.md) |
| Where is the feed kept? | In files of its own beside Raft's log, so that filling, catching up and repairing are one operation | [log-storage](log-storage.md) |
| How does a client learn that history was lost? | Each position comes with a random name for its history | [runs-of-the-log](runs-of-the-log.md) |
| How is a late write kept from undoing a newer one? | Each write says when it was first sent, and a job fences its earlier writers | [undated-tries](undated-tries.md), [fencing](fencing.md) |
| Why not send every post to every matcher? | Routing by summaries is cheaper from 20 to 40 groups on. Routers share that work as a pool | [routing-summaries-or-broadcast](routing-summaries-or-broadcast.md), [routing-pool](routing-pool.md), [routing-sets](routing-sets.md) |
| How are a post's subscriptions found? | By an index of two levels that overlaps its cache misses | [engine-index](engine-index.md), [engine-against-rivals](engine-against-rivals.md) |
| What takes the place of a post that leaves? | One of a few spares, and then a post from the store | [engine-how-many-spares](engine-how-many-spares.md), [refill-pacing](refill-pacing.md) |
| Why is the store no plain Lucene index? | Every byte must be checked, and recovery must run in the simulation | [store-segments](store-segments.md), [postings-with-places](postings-with-places.md) |
| What if every copy of a group is lost? | It is rebuilt from the store | [rebuilding-from-the-store](rebuilding-from-the-store.md) |
| Must every result be kept up to date? | No. Those that nobody watches sleep | [sleeping-subscriptions](sleeping-subscriptions.md) |
| Where are alerts found and kept? | Store nodes find them in the feed, and none is kept | [alerts-in-the-store](alerts-in-the-store.md) |
| How does one stream stay in order across many groups? | Results are compared at the ends of ticks, and gateways ask for what they can take | [delivery-cuts-and-credit](delivery-cuts-and-credit.md) |
| Who waits in an overload? | The callers whose writes cost most, and new subscriptions | [fair-shares](fair-shares.md), [door-windows](door-windows.md) |
| How is the load spread? | Groups are split, mostly by area, and moved until machines are level. A surge is spread as it arrives | [placement-splits](placement-splits.md), [placement-machines](placement-machines.md), [placement-surges](placement-surges.md) |
| What does a keyword find? | Whole words, in the spellings that sellers type. Plurals are more spellings, and not stems | [words-definition](words-definition.md), [words-plurals](words-plurals.md) |
| How is a cluster upgraded while it serves? | The plan has one format level, which the operator raises | [upgrades-in-turn](upgrades-in-turn.md) |
| How does it run as one process? | With the same nodes, and a log that needs no Raft | [single-server](single-server.md) |
| Why believe the figures and the promises? | The load generator checks its answers, and clients' records are checked under faults | [bench-method](bench-method.md), [promises-checked](promises-checked.md) |
| What limits its speed? | Measured phase by phase, beside what the hardware could do | [market-in-full-0.7](market-in-full-0.7.md), [where-the-time-goes](where-the-time-goes.md) |

The rest is by subject: [the whole system](#the-whole-system),
[the log's safety](#the-log-safety),
[the log's speed](#the-log-speed),
[backups, forced recovery and upgrades](#backups-forced-recovery-and-upgrades),
[routing](#routing),
[the engine](#the-engine),
[the matcher](#the-matcher),
[the store](#the-store),
[alerts and fuller searches](#alerts-and-fuller-searches),
[delivery](#delivery),
[the gateway](#the-gateway),
[words and posts](#words-and-posts),
[placement](#placement),
[the JVM](#the-jvm),
[health and operating](#health-and-operating),
[clients, files and the live page](#clients-files-and-the-live-page),
[testing](#testing),
[measuring](#measuring), and
[bugs](#bugs-one-by-one).

## The whole system

- [architecture-presence](architecture-presence.md): Why liveness and checkpoints are soft state, and not records in the feed.
- [ten-times-tidewell](ten-times-tidewell.md): What would break at ten times the load, on paper. **Partly superseded** by [routing-pool](routing-pool.md), for the routers.
- [caveats-reread](caveats-reread.md): Every limit in the manual, checked for whether it could lose data or mislead.
- [beyond-the-fault-model](beyond-the-fault-model.md): Why lost disks can cost old subscriptions, and the knowledge that an id had ended.
- [format-level-3](format-level-3.md): Tagged fields for a subscribe, and the attributes of a replaced post in its remove.
- [review-findings](review-findings.md): Six faults found by reading the safety-critical code.
- [layout](layout.md): The matcher's packages, unique class names, and one directory of copies for watches and changes.
- [single-server](single-server.md): Every role in one process: a log with no Raft, sockets in the folder, and what an idle JVM costs.
- [manual](manual.md): Four short guides, pages for tasks, and a reference; how many words each took, and how it was checked.

## The log: safety

- [log-storage](log-storage.md): Why the feed has its own files beside Raft's, and how retries are recognised.
- [log-acknowledgements](log-acknowledgements.md): How Ratis could acknowledge entries that were not on disk, and the cure.
- [log-forks](log-forks.md): Why two log nodes must agree on a checksum before anything leaves them.
- [log-five-nodes](log-five-nodes.md): How one of five log nodes starts while another is silent, and how three grow to five.
- [log-start-gate](log-start-gate.md): Why a log node that starts waits for both others.
- [log-bad-disk](log-bad-disk.md): Going on when the leader's disk is lost or full.
- [log-keeps-every-copy](log-keeps-every-copy.md): Why a full log refuses posts and does not trim past an absent holder.
- [log-stuck-ratis](log-stuck-ratis.md): Three ways in which Ratis stalls, and the watchdog.
- [log-vanished-segment](log-vanished-segment.md): How a look at the Raft log could delete its newest file.
- [log-mending](log-mending.md): Mending the feed's files frame by frame.
- [fencing](fencing.md): Fencing a writer that was replaced.

## The log: speed

- [log-roofline](log-roofline.md): The log's cost against its roofline, longer ticks, and compression.
- [log-cost](log-cost.md): Fewer messages for each tick, the size of an entry, and the most that one log holds.
- [ticks-follow-load](ticks-follow-load.md): Cheaper ticks, whose length follows the load.
- [log-write-pauses](log-write-pauses.md): Shortening the pause when the leader is lost.
- [log-failover](log-failover.md): Losing the leader at the full rate of writes, and coming back sooner.
- [log-slow-leader](log-slow-leader.md): Telling a starved leader from an overloaded one, and handing over.
- [log-faults](log-faults.md): How long a slow disk or a partition stops the log. **Partly superseded** by [log-write-pauses](log-write-pauses.md), for elections.
- [log-headroom](log-headroom.md): The log at 240,000 posts a second, and with 1,000 matchers. **Partly superseded** by [lost-groups](lost-groups.md), for lost groups.
- [log-tick-length](log-tick-length.md): What the length of a tick costs the log alone. **Partly superseded** by [log-roofline](log-roofline.md), for the default.
- [speed-tick-length](speed-tick-length.md): What the length of a tick costs from end to end. **Partly superseded** by [log-roofline](log-roofline.md), for the default.
- [log-credit](log-credit.md): The leader's credit and priorities, against fixed queues.
- [log-cost-of-edits](log-cost-of-edits.md): What a position of `market` costs the leader.
- [slices-of-the-feed](slices-of-the-feed.md): A store node is sent only the records of its shards.

## Backups, forced recovery and upgrades

- [upgrades-in-turn](upgrades-in-turn.md): One level of formats in the plan, and a way back until it is raised.
- [log-recover-command](log-recover-command.md): Forced recovery is a command, and no disk gives up a write.
- [leaps-by-the-clock](leaps-by-the-clock.md): One kind of leap, and one way to know of it.
- [runs-of-the-log](runs-of-the-log.md): Knowing a position or an id from a lost history, with no clock and no witness.
- [kept-folders](kept-folders.md): A node keeps its folder from before a forced recovery.
- [store-after-a-leap](store-after-a-leap.md): After a forced recovery, each shard settles on its furthest copy, in two plan records.
- [log-backup](log-backup.md): Backup of a running cluster, and how a restore keeps positions unique.
- [store-backup](store-backup.md): Backing up a store, restoring it onto other nodes, and giving an old cluster one with no result changed.
- [log-cluster-id](log-cluster-id.md): Detecting a disk from another cluster.
- [cluster-names-on-links](cluster-names-on-links.md): A cluster's name on every link.
- [upgrade-from-first-release](upgrade-from-first-release.md): Exact tests in place of guesses at what 0.1.0 left.
- [upgrade-module](upgrade-module.md): Which readers of older releases have a module of their own, and why the others stay.

## Routing

- [routing-summaries-or-broadcast](routing-summaries-or-broadcast.md): When routing by summaries beats sending every post to every matcher.
- [routing-pool](routing-pool.md): Routers as one pool that shares the ticks.
- [routing-one-pool-or-two](routing-one-pool-or-two.md): One pool, or one for each copy.
- [routing-posts-or-words](routing-posts-or-words.md): Dividing the work by post, or by word.
- [routing-table-floor](routing-table-floor.md): The layout of the routing table, against its roofline.
- [routing-box-price](routing-box-price.md): When a narrower box is worth sending.
- [routing-overload](routing-overload.md): Why full routers collapsed, and how either copy came to narrow.
- [routing-filling](routing-filling.md): Taking in all summaries after a restart.
- [routing-phrases](routing-phrases.md): A phrase as a term of its own.
- [routing-repeated-words](routing-repeated-words.md): A post that repeats one word thousands of times.
- [pool-on-thirty-matchers](pool-on-thirty-matchers.md): The pool on real machines, and four faults that showed there.
- [testing-the-pool](testing-the-pool.md): Planted bugs and simulation findings for the pool.
- [routing-kept-ticks](routing-kept-ticks.md): A router's kept ticks lie where the collector does not copy them.
- [whole-ticks](whole-ticks.md): A tick that is too heavy to route goes whole.
- [routing-table-and-catch-up](routing-table-and-catch-up.md): The first routing table and its speed. **Superseded** by [routing-table-floor](routing-table-floor.md).
- [routing-narrowing](routing-narrowing.md): Whether routers or matchers narrow a new subscription's boxes. **Superseded** by [routing-pool](routing-pool.md).
- [routing-lagging-routes](routing-lagging-routes.md): Five reasons why copies did not catch up behind dedicated routers. **Superseded** by [routing-pool](routing-pool.md).
- [router-loss](router-loss.md): Failing over from a dedicated router. **Superseded** by [routing-pool](routing-pool.md).
- [routing-sets](routing-sets.md): Boxes go out by a measured lead; fewer wake-ups gained little; sets of routers, and what the simulator says of them.
- [routing-newcomers](routing-newcomers.md): Routers follow newcomers on the ticks that they see, and wide circles go as discs. A nursery was not built.

## The engine

- [engine-index](engine-index.md): The layout of the index, and the variants that lost.
- [engine-push-or-pull](engine-push-or-pull.md): Going from posts to subscriptions, or the other way in a surge.
- [engine-lean-probes](engine-lean-probes.md): Fewer cache lines and instructions for each look-up.
- [engine-spares](engine-spares.md): Where spares, reaches and filters lie in the engine, and what they cost.
- [engine-how-many-spares](engine-how-many-spares.md): Eager against lazy trimming, six numbers of spares, and a rival with none.
- [engine-gates](engine-gates.md): Subscriptions whose filters few posts pass get leaves of their own, and a gate.
- [engine-sieve](engine-sieve.md): Long posts and rare filters: words are sifted before they become probes.
- [engine-against-rivals](engine-against-rivals.md): The method of comparing the engine with a flat list and Lucene. **Partly superseded** by [engine-lean-probes](engine-lean-probes.md), for the figures.
- [aged-state](aged-state.md): What changes when subscriptions are old.

## The matcher

- [matcher-floor](matcher-floor.md): A matcher's cost against its roofline. **Partly superseded** by [matcher-cold-blocks](matcher-cold-blocks.md), for the engine's floor.
- [matcher-cold-blocks](matcher-cold-blocks.md): Where a full matcher's engine waits for memory, and work that was repeated for each copy.
- [matcher-among-sleepers](matcher-among-sleepers.md): Bodies read on the loop, what else a mostly sleeping matcher pays for, and the options of compiler and collector.
- [matcher-surge](matcher-surge.md): What matchers and their compilers spend in a surge, a second lane for each, and what did not help.
- [matcher-copies](matcher-copies.md): How a matcher gets copies and lets go of them without losing the last one.
- [matcher-body-store](matcher-body-store.md): Storing post bodies and taking checkpoints off the loop.
- [matcher-crew](matcher-crew.md): A heavy step's engines run on up to three threads.
- [speed-one-core-matcher](speed-one-core-matcher.md): Profiles of a full matcher on one core: narrowing, background work and the collector.
- [room](room.md): When to refuse subscribes so that matchers do not fill.
- [full-disk](full-disk.md): Keeping garbage from filling a matcher's disk, and getting out of a full one.
- [restart-in-one-pass](restart-in-one-pass.md): After a restart of everything, matchers share one replay, of half the length and half the copies.
- [recovery-by-spare-time](recovery-by-spare-time.md): Pacing repairs and moves, waiting for frozen holders, and serving from a split's parents.
- [restart-and-checkpoints](restart-and-checkpoints.md): What checkpoints cost, why they are not paced by work, and where a restart's time goes.
- [lost-groups](lost-groups.md): Rebuilding, refusing and giving up groups whose copies are all gone.
- [missing-bodies](missing-bodies.md): A body that cannot be read is looked for, and costs no copy.
- [sleeping-subscriptions](sleeping-subscriptions.md): Unwatched results are not kept up; how copies agree on who is watched; newcomers.
- [reading-sleepers](reading-sleepers.md): A matcher reads a sleeper from the store's past, and asks how far to wake one.
- [rebuild-joins-at-the-present](rebuild-joins-at-the-present.md): A rebuilt group begins asleep, and replays nothing.

## The store

- [store-segments](store-segments.md): The store has checksummed segments of its own, and no plain Lucene index.
- [store-lookups-in-the-log](store-lookups-in-the-log.md): How the log knows that the store's answer is still true, and the records of edits and filters.
- [store-searches-off-the-loop](store-searches-off-the-loop.md): Searches run on other threads, and postings of its own halve the cost of rewrites.
- [store-for-a-market](store-for-a-market.md): Mapped segments, cheaper searches, surveys for crowds, and why a lagging matcher never came back.
- [door-windows](door-windows.md): Windows on subscribes that go by the present wait, in place of valves that learnt a rate.
- [surge-door](surge-door.md): Why the market's surge waited 25 s at the door: a valve's memory, long steps, and a crowd's fills.
- [speed-first-trials](speed-first-trials.md): Three local changes that gained in the simulation, and nothing in the market's surge.
- [postings-with-places](postings-with-places.md): A search of the store walks a tree for each word, all of a node's shards at once, and a crowd shares what it reads.
- [store-floor](store-floor.md): What a store node spends on a post and on a question, what was taken off, and what stands in the way.
- [standing-surveys](standing-surveys.md): Newcomers to one place share a question across ticks, and what would make a question independent of the shards.
- [market-surge](market-surge.md): A busy matcher starved its own reads of bodies; what pacing does for a heap; a catalogue's bytes.
- [store-costly-questions](store-costly-questions.md): Columns make a rare filter 40 times cheaper, and a long search is made in steps.
- [store-long-posts](store-long-posts.md): Removing long posts, or very many, filled the gateway and silenced the store.
- [erasing-removed-posts](erasing-removed-posts.md): One setting bounds how long any disk keeps a removed post, also while nobody writes.
- [refill-pacing](refill-pacing.md): Which copy asks for widens and fills, and how they are shared and paced. **Partly superseded** by [bodies-from-fills](bodies-from-fills.md) and [rebuilding-from-the-store](rebuilding-from-the-store.md).
- [rebuilding-from-the-store](rebuilding-from-the-store.md): How a group with no copy left is made again from a store that knows only its present, and how long that takes.
- [bodies-in-the-store](bodies-in-the-store.md): Matchers write no long posts, but routers still send them.
- [bodies-from-fills](bodies-from-fills.md): Why matchers keep the bodies of filled posts, as a cache that no checkpoint names.
- [store-holds](store-holds.md): Copies that wait for an operator.
- [store-mending](store-mending.md): Mending a shard from damaged copies.
- [a-store-with-a-past](a-store-with-a-past.md): A store with a past.
- [limits-with-a-store](limits-with-a-store.md): Four limits of the fault model, checked against the store.
- [one-sweeper](one-sweeper.md): One holder sweeps each shard, and an answer waits only for the posts that it names.
- [mass-wakes](mass-wakes.md): What a million wakes waited for: the page cache, and the number of segments.

## Alerts and fuller searches

- [alerts-in-the-store](alerts-in-the-store.md): Why store nodes find alerts, and none is stored; and searches with no keyword.
- [forward](forward.md): How alerts reach a webhook: the saved place, message ids, gaps, and requests side by side.
- [areas-and-lists](areas-and-lists.md): An area is a condition of the filter, tested by JTS; what lists broke; the cost of the worst area.
- [a-day-of-feed](a-day-of-feed.md): What thousands of files cost a log node's start.
- [alert-output](alert-output.md): How searches that match everything are kept from delaying everyone's alerts.
- [expiring-searches](expiring-searches.md): The sweep ends a search; how streams learn why; a passed time that may be a retry.
- [changing-a-search](changing-a-search.md): How the log knows that an edit came too late; moved pins, pauses and distances.
- [alert-speed](alert-speed.md): What made alerts and forward faster, and what is left.
- [explain-and-shared-tokens](explain-and-shared-tokens.md): Why a token holds its ids, and how explain finds one position.

## Delivery

- [delivery-cuts-and-credit](delivery-cuts-and-credit.md): Today's design of streams: cuts, credit, and one request for every case. **Partly superseded** by [delivery-trunks](delivery-trunks.md), for who owns the links.
- [delivery-trunks](delivery-trunks.md): One link between a gateway and a matcher, shared by its threads.
- [gateway-linger](gateway-linger.md): Letting results share a write as the machine fills, and smaller gains in overload.
- [delivery-held-up-or-resting](delivery-held-up-or-resting.md): Telling a stalled stream from an idle feed.
- [all-changes](all-changes.md): How `/v1/changes` gives a true `progress` over all subscriptions.
- [delivery-when-posts-leave](delivery-when-posts-leave.md): Streams and `/v1/changes` with removals, and what `progress` does about a result that waits for the store.
- [delivery-late-copies](delivery-late-copies.md): Not switching among copies that are all late, and fewer bodies after a removal.
- [changes-pages](changes-pages.md): Why readers of `/v1/changes` fell behind, and where a page waits.
- [delivery-surge-wait](delivery-surge-wait.md): More loops and a shorter linger for a surge, what they cost, and fewer cache misses.
- [delivery-cost](delivery-cost.md): The floor that `progress` sets, results as insertions, fewer wakings, and an earlier start for streams.
- [cpu-of-one-machine](cpu-of-one-machine.md): Profiles of a surge and a light load, fewer loops, and when a loop polls.
- [delivery-gaps-and-progress](delivery-gaps-and-progress.md): The first way of knowing where `progress` is true. **Superseded** by [delivery-cuts-and-credit](delivery-cuts-and-credit.md).
- [delivery-crowds](delivery-crowds.md): Pacing a surge's results in rounds. **Superseded** by [delivery-cuts-and-credit](delivery-cuts-and-credit.md).
- [delivery-lagging-groups](delivery-lagging-groups.md): Streams and reads behind a lagging group. **Superseded** by [delivery-cuts-and-credit](delivery-cuts-and-credit.md).
- [speed-streams](speed-streams.md): Keeping one slow matcher from delaying every stream. **Superseded** by [delivery-cuts-and-credit](delivery-cuts-and-credit.md).

## The gateway

- [every-wait](every-wait.md): Each wait of a change, a read and a late watch, timed, and how the door shut itself without keys.
- [slow-gateway](slow-gateway.md): How writers, streams and load balancers leave a gateway that is short of CPU.
- [gateway-market](gateway-market.md): A gateway's floor in the market, what was trimmed, and the parts of a write's wait.
- [gateway-floor](gateway-floor.md): A gateway's cost against its roofline, and native transports.
- [gateway-parsing-and-rendering](gateway-parsing-and-rendering.md): What a line and an event cost.
- [gateway-http](gateway-http.md): Chunked streams, gzip bodies, and the rest of RFC 9110 and 9112.
- [gateway-surge-bytes](gateway-surge-bytes.md): The compact form against compression.
- [gateway-bounded-memory](gateway-bounded-memory.md): Bounding the memory of requests and slow readers.
- [fair-shares](fair-shares.md): Charging each caller for what its writes cost, so that a flood delays nobody else.
- [shares-without-rivals](shares-without-rivals.md): Writes that were held back for nobody, pools of connections, and pacing by the slowest copy.
- [gateway-back-pressure](gateway-back-pressure.md): Refusing writes that the matchers cannot take. **Superseded** by [fair-shares](fair-shares.md).
- [gateway-ids-and-tokens](gateway-ids-and-tokens.md): How subscription ids and read tokens are made.
- [gateway-reconnect-storm](gateway-reconnect-storm.md): Ten thousand TLS handshakes at once.
- [gateway-second-long-writes](gateway-second-long-writes.md): Why single writes waited a second when a gateway was lost.
- [gateway-takeover](gateway-takeover.md): Taking over from a lost gateway, and returning cold. **Partly superseded** by [delivery-cuts-and-credit](delivery-cuts-and-credit.md), for pacing first results.
- [unread-budget](unread-budget.md): Past the budget for unread events, close rather than wait.
- [write-path-trims](write-path-trims.md): What the parser, imports and `status` could do without.
- [undated-tries](undated-tries.md): Why a late try without a date cannot be told from a new write, and why dates are now required.
- [keyless-writes](keyless-writes.md): How the log withholds a late repeat of a put or withdrawal that has no key.
- [gateway-warm-up](gateway-warm-up.md): The first try at warming up a restarted gateway. **Superseded** by [gateway-takeover](gateway-takeover.md).
- [door-by-reports](door-by-reports.md): The door goes by the log's credit and by nodes that say they are cold, and why its prices stayed.

## Words and posts

- [words-splitting-and-folding](words-splitting-and-folding.md): The rules for splitting and folding, and their speed.
- [words-as-sellers-type](words-as-sellers-type.md): Other spellings, without breaking stored subscriptions.
- [words-definition](words-definition.md): One page defines what a keyword finds, and which keywords are refused.
- [words-models-and-apostrophes](words-models-and-apostrophes.md): a letter after a number, and apostrophes that are left out.
- [expiry-is-no-news](expiry-is-no-news.md): A post whose expiry alone changes names its origin, and alerts nobody.
- [words-plurals](words-plurals.md): Singulars and plurals are spellings of the keyword, by tables that beat the stemmers.
- [words-joints](words-joints.md): A post stores its joints once, and the lookup walks them.
- [long-posts](long-posts.md): Three slow paths that real listings took.
- [rewording-posts](rewording-posts.md): A running store replaces old posts by versions with today's words, which count from the old position.

## Placement

- [placement-cost-model](placement-cost-model.md): Forecasting a group's load, against simpler forecasts.
- [placement-splits](placement-splits.md): Splitting by area or by keyword, and into how many parts.
- [placement-machines](placement-machines.md): Balancing machines, by one score.
- [placement-packing](placement-packing.md): Keeping neighbours together, or scattering them. **Partly superseded** by [placement-machines](placement-machines.md), for the rules of moves.
- [placement-lag](placement-lag.md): Planning while the cluster is behind. **Partly superseded** by [placement-machines](placement-machines.md), for the rules of moves.
- [placement-surges](placement-surges.md): Telling a surge from a bulk load, and spreading it over lanes.
- [placement-annex](placement-annex.md): Sorting past surges by location again.
- [placement-watches](placement-watches.md): Sorting a surge only if that pays, at the pace of its watches, and an allowance for each surge.
- [placement-core-share](placement-core-share.md): Shares by the part of a core that each loop gets, and lag measured against the median.
- [full-matchers](full-matchers.md): Why nearly full matchers passed groups round, and the room that a receiver counts with.
- [placement-many-matchers](placement-many-matchers.md): Why 300 matchers had unequal work, and part of why their fan-out was high.
- [placement-hosts](placement-hosts.md): Keeping a group's copies on different hosts.
- [zones](zones.md): Zones and hosts as one notion, and what the loss of a zone costs.
- [spreading-second-holders](spreading-second-holders.md): With a store, no two matchers share much.

## The JVM

- [collector](collector.md): The collector's work between pauses, and why the launcher leaves it to the pauses.
- [shared-wakeups](shared-wakeups.md): Timers that share wakeups, and messages that share a write.
- [class-archive](class-archive.md): Quicker starts from an archive of classes.
- [cold-cluster](cold-cluster.md): Why a new cluster is late, and why it has no AOT cache.
- [cold-vector-code](cold-vector-code.md): Why vector code is warmed up before a node takes work.
- [restart-by-processor-time](restart-by-processor-time.md): A restart of everything waits for no timer. Where its processor time goes, and why shorter replays and paced refusals left it at 33 s.
- [warm-starts](warm-starts.md): The AOT cache and compiler options against a cold machine, a gateway that need not warm up, and rebuilding at once.

## Health and operating

- [health-late-feed](health-late-feed.md): Proving freshness before saying `healthy`.
- [health-unanswered-calls](health-unanswered-calls.md): How a node that is up but takes no calls is noticed.
- [health-causes-first](health-causes-first.md): Listing causes before their consequences in `problems`.
- [operating](operating.md): Draining, replacing and restarting under load. **Partly superseded** by [caveats-reread](caveats-reread.md), for moving a log node.
- [orchestrators](orchestrators.md): What a readiness probe asks, and why a return on a new IP address was slow.
- [duplicate-names](duplicate-names.md): Two processes under one name.
- [launcher-first-build](launcher-first-build.md): Why the first build could fail on a `.part` file.
- [alerts-on-a-real-cluster](alerts-on-a-real-cluster.md): Every alert, with a real Prometheus.
- [time-by-most-hosts](time-by-most-hosts.md): The time of day is that of most hosts.

## Clients, files and the live page

- [client-data-as-text](client-data-as-text.md): Why the clients carry a post's data as text.
- [files-as-exported](files-as-exported.md): Reading files as other programs export them.
- [import-checks-whole-file](import-checks-whole-file.md): Why an import checks the whole file first, and guesses at no cut row.
- [import-by-id](import-by-id.md): What a nightly load withdraws, and how columns get their types.
- [timing-the-store-calls](timing-the-store-calls.md): Each new call, timed through each interface. An id that repeats in a batch is the worst gap.
- [kafka-sink](kafka-sink.md): Which retry keys make a replay of a topic safe.
- [files-and-operating-trial](files-and-operating-trial.md): Resuming an import, faster clients, and folders in the wrong place.
- [web-demo-and-clients](web-demo-and-clients.md): The demo's buttons, and faults found by writing a second client.
- [web-listings](web-listings.md): Showing posts that leave, the demo with a store, and what an alert is keyed by.
- [web-live-and-steady](web-live-and-steady.md): A page that says "live" only when it is.
- [refused-writes-aside](refused-writes-aside.md): Which refused writes lose their place.
- [resuming-by-place](resuming-by-place.md): Resuming an import by its rows' locations. **Superseded** by [resuming-by-record](resuming-by-record.md).
- [resuming-by-record](resuming-by-record.md): Resuming an import from a record of the run.
- [import-plans-first](import-plans-first.md): A load plans first, and then acts.
- [kafka-fencing](kafka-fencing.md): How the Kafka sink fences.
- [load-reads-as-of-its-claim](load-reads-as-of-its-claim.md): A load reads posts as of its claim.
- [python-client](python-client.md): Writes that wait, streams as iterators, and how a PostgreSQL table is followed.

## Testing

- [tests-side-by-side](tests-side-by-side.md): How CI went from 40 minutes to 11, and why each job has cores of its own.
- [tests-with-a-store](tests-with-a-store.md): The fault tests run with a store, and bear a busy machine.
- [simulation-findings](simulation-findings.md): What the seeded simulation found, and which planted bugs it catches.
- [fault-findings](fault-findings.md): What the tests on real processes found.
- [fuzzing](fuzzing.md): Fuzzing whole nodes, and its findings.
- [host-faults](host-faults.md): Faults between hosts, in network namespaces.
- [promises-checked](promises-checked.md): Each promise held against a record of faults, on six machines, on seven and on one.
- [soak](soak.md): A 45-minute check that memory and disk level off.
- [simulated-recoveries](simulated-recoveries.md): Restores and forced recoveries in the simulation.
- [loosened-checks](loosened-checks.md): Checks that had been loosened, and failures that had no cause.
- [progress-after-a-post-came-and-went](progress-after-a-post-came-and-went.md): A checker still assumed that a result never returns.
- [changes-test-missed-merges](changes-test-missed-merges.md): A test waited for a merge that had left the list of events.
- [late-feed-guard](late-feed-guard.md): A test that demanded lateness at one instant.
- [upgrade-test-and-old-changes](upgrade-test-and-old-changes.md): The upgrade from 0.4.0 failed one check, for a bug of that release.
- [tests-that-hung-on-timing](tests-that-hung-on-timing.md): Three tests that a shift of the seeds showed to be wrong, and one loosening of the model.

## Measuring

- [bench-method](bench-method.md): Why the load generator's figures can be believed.
- [bench-door-and-unwatched](bench-door-and-unwatched.md): The headline hid newcomers who waited 25 s. The baseline for `market` on one machine.
- [cost-of-the-store-formats](cost-of-the-store-formats.md): No cost shows without a store; a new cluster with one is late at first.
- [listings-shape](listings-shape.md): A workload that looks like real listings.
- [market-baseline](market-baseline.md): Measuring posts that leave: the generator, the gate, the first figures and the bottlenecks.
- [full-size-0.4](full-size-0.4.md): 40 million subscriptions on eight machines, with lost machines and a power cut of all.
- [speed-against-0.3.0](speed-against-0.3.0.md): Shorter waits for more CPU on one machine, and a quarter of `market` is carried.
- [baseline](baseline.md): The first complete version, and comparisons with it.
- [one-machine-against-release](one-machine-against-release.md): Every run on one idle machine against the release and the baseline, and of the engine on one core.
- [large-runs](large-runs.md): Runs of release 0.1.0's design on 30, 300 and 1,000 matchers, with faults. **Partly superseded** by [pool-on-thirty-matchers](pool-on-thirty-matchers.md), for 30 matchers.
- [eight-machines-hold](eight-machines-hold.md): Eight machines take the whole load, 30 matchers hold 240,000 posts a second, and the pool meets 300 matchers.
- [cost-of-the-fixes](cost-of-the-fixes.md): What the first correctness fixes after release 8cd0e2e cost in speed.
- [cost-of-the-later-fixes](cost-of-the-later-fixes.md): The same for the second set of fixes.
- [cost-of-the-last-fixes](cost-of-the-last-fixes.md): The same for the third set, and for all three together.
- [cost-of-the-closing-fixes](cost-of-the-closing-fixes.md): What the fourth set cost, and what it taught.
- [speed-work-kept](speed-work-kept.md): Keeping the speed work that came with the fixes for full disks.
- [full-load](full-load.md): The first run with 40 million subscriptions, which fell behind. **Superseded** by [large-runs](large-runs.md).
- [thirty-matchers-and-eight-machines](thirty-matchers-and-eight-machines.md): The new delivery at full size, with faults in a surge, and the aims that it misses. **Superseded** by [eight-machines-hold](eight-machines-hold.md), for the figures.
- [cost-of-fixes-0.5](cost-of-fixes-0.5.md): What the fixes of 0.5.0 cost.
- [cost-of-fill-and-restart-fixes-0.5](cost-of-fill-and-restart-fixes-0.5.md): What the fixes cost, with those of fills and restarts.
- [cost-of-the-last-fixes-0.5](cost-of-the-last-fixes-0.5.md): What all the fixes of 0.5.0 cost, with the last ones.
- [cost-of-later-fixes-0.5](cost-of-later-fixes-0.5.md): What the later fixes of 0.5.0 cost.
- [market-with-sleep](market-with-sleep.md): The whole market with sleeping and the new postings: the door's wait halved, and the CPU hardly moved.
- [one-machine-0.6](one-machine-0.6.md): 0.6.0 beside 0.5.0 on an idle machine: the market at its knee, faults and alerts.
- [where-the-time-goes](where-the-time-goes.md): `market` at full size, phase by phase, beside what the hardware could do.
- [market-in-full-again](market-in-full-again.md): the second run at full size, and a gateway and a log leader lost in it.
- [300-matchers-0.6](300-matchers-0.6.md): Sets of routers, followed newcomers and counted work on 300 real matchers.
- [market-at-full-size](market-at-full-size.md): What a cluster with a store did with 100 million live posts.
- [figures-before-0.4](figures-before-0.4.md): Thirty matchers, 240,000 posts a second, all changes and single stages, on earlier builds.
- [300-matchers-0.4](300-matchers-0.4.md): What 0.4.0 did on 300 real matchers.
- [market-in-full-0.7](market-in-full-0.7.md): `market` at full size before and after the log's credit and the new rebuild, with faults, and where the time goes.
- [300-matchers-0.7](300-matchers-0.7.md): The same release on 300 matchers.
- [timing-the-limits](timing-the-limits.md): A benchmark of slow nodes, an overload and a double loss on one machine.

## Bugs, one by one

Each entry says how the bug was found, its cause, the fix, its test and what it cost. `--without` was the option that `nearwatch recover` has replaced.

### Log nodes: starts, elections and forks

- [bug-copied-fork-outvotes](bug-copied-fork-outvotes.md): A fork that an emptied node had copied outvoted the sound node.
- [bug-damaged-members-file](bug-damaged-members-file.md): One flipped bit in the record of the members stopped a log node, or spread.
- [bug-failed-deletes](bug-failed-deletes.md): Why the disk, and not each caller, tries a failed delete again.
- [bug-flaky-log-disks](bug-flaky-log-disks.md): Flaky log disks: exits at start, and writes that stopped for 16 to 19 s.
- [bug-gone-folder-blocks-gate](bug-gone-folder-blocks-gate.md): A log node whose folder was gone kept the others from starting.
- [bug-hung-sync-floor](bug-hung-sync-floor.md): A follower whose sync hung could set a floor that no other node met.
- [bug-members-lost-with-raft-log](bug-members-lost-with-raft-log.md): A survivor of 0.1.0 forgot that it was alone, and the log never started.
- [bug-moved-log-node](bug-moved-log-node.md): A log node that was moved with its folder never started.
- [bug-moved-log-not-followed](bug-moved-log-not-followed.md): A log node at another's old address was taken for that one.
- [bug-moved-log-stale-hosts](bug-moved-log-stale-hosts.md): Running log nodes kept the host labels of before a move.
- [bug-newcomer-sets-the-floor](bug-newcomer-sets-the-floor.md): The log elected nobody if the old nodes crashed just as a replacement joined.
- [bug-one-full-disk-blocks-election](bug-one-full-disk-blocks-election.md): One full disk kept two sound log nodes from electing a leader.
- [bug-passing-eio-erases-log-disk](bug-passing-eio-erases-log-disk.md): A passing I/O error made a log node erase its sound disk.
- [bug-replacement-restarted](bug-replacement-restarted.md): A log node that was restarted while it was being filled never joined.
- [bug-returning-disk-answers-empty](bug-returning-disk-answers-empty.md): A log disk that came back whole answered as empty.
- [bug-sender-spins](bug-sender-spins.md): A leader spun a core while a follower was away, and a restart in turn on three cores refused writes.
- [bug-slow-disk-answers-as-empty](bug-slow-disk-answers-as-empty.md): A whole but slow log disk answered as empty, and writes were lost.
- [bug-two-damaged-peer-files](bug-two-damaged-peer-files.md): Rot in `raft.peer` on two log nodes kept the log down.
- [bug-two-logs-one-host](bug-two-logs-one-host.md): A cluster was healthy while one host could lose acknowledged writes.
- [bug-voter-closes-itself](bug-voter-closes-itself.md): A joining log node closed itself just after it had voted.
- [bug-window-changed-at-upgrade](bug-window-changed-at-upgrade.md): A retry window that changed with the upgrade from 0.1.0 forked the feed. **Superseded** by [upgrade-from-first-release](upgrade-from-first-release.md).
- [bug-slow-leader-stays](bug-slow-leader-stays.md): A leader that was slow from the start kept the lead.
- [bug-returning-log-node](bug-returning-log-node.md): A returning log node was sent its entries again and again.
- [bug-readers-crowd-one-log-node](bug-readers-crowd-one-log-node.md): One follower sent most of the feed.

### Log nodes: damaged and full disks

- [bug-catching-up-trims-for-lost-group](bug-catching-up-trims-for-lost-group.md): A log node that was not ready trimmed the feed that a lost group needed.
- [bug-failed-syncs-on-all](bug-failed-syncs-on-all.md): Failed syncs of the feed on all three log nodes stopped the log until a restart.
- [bug-frame-damaged-on-all](bug-frame-damaged-on-all.md): One old frame that was damaged on every log disk kept the whole log down.
- [bug-full-disk-refusal-names-no-node](bug-full-disk-refusal-names-no-node.md): A refusal for a full log disk did not say whose.
- [bug-full-trim-destroys-log](bug-full-trim-destroys-log.md): Trimming full log disks could leave a log that never started.
- [bug-late-disk-is-useless](bug-late-disk-is-useless.md): The log trimmed what a lost group's disk needed, and kept what a dead matcher did not.
- [bug-rejoin-deletes-only-frame](bug-rejoin-deletes-only-frame.md): A log node that rejoined deleted the only sound copy of a frame.
- [bug-replace-beside-rot](bug-replace-beside-rot.md): A replaced log node fetched for ever from a rotten follower.
- [bug-return-needs-double-disk](bug-return-needs-double-disk.md): A log node that returned needed room for two feeds.
- [bug-scan-never-returns](bug-scan-never-returns.md): The log's background scan followed the tail for ever.
- [bug-segment-boundaries](bug-segment-boundaries.md): Log nodes whose files ended at other places could not mend each other.
- [bug-three-rotten-logs](bug-three-rotten-logs.md): One flipped bit on each log node destroyed the log.
- [bug-tight-log-leaves-one-copy](bug-tight-log-leaves-one-copy.md): A log that was short of room trimmed what a sound second holder needed. **Superseded** by [log-keeps-every-copy](log-keeps-every-copy.md).
- [bug-unreadable-sector](bug-unreadable-sector.md): One unreadable sector took a log node out for good.
- [bug-ratis-close-deadlock](bug-ratis-close-deadlock.md): A log node whose disk was full for a moment never resumed.
- [bug-alert-feed-starves-store](bug-alert-feed-starves-store.md): The feed for alerts filled a single server's disk until all posts were refused.
- [bug-bad-sector-stops-single](bug-bad-sector-stops-single.md): One unreadable sector stopped a single server, though it held nothing that was needed.
- [bug-flipped-tick-stops-single](bug-flipped-tick-stops-single.md): One flipped bit in a recent tick stopped a single server for good.
- [bug-second-copy-never-mended](bug-second-copy-never-mended.md): A single server's second copies were not made for old files, and never read.
- [bug-single-cannot-drop-keys](bug-single-cannot-drop-keys.md): `recover --drop-damaged-keys` failed on a single server.
- [bug-single-loses-last-writes-silently](bug-single-loses-last-writes-silently.md): After a power cut, a single server took a damaged last write for an unfinished one.
- [bug-small-retention-exhausts-files](bug-small-retention-exhausts-files.md): With a low `retention_bytes`, one alerting search used up the log's open files.
- [bug-smaller-log-disk-never-rejoins](bug-smaller-log-disk-never-rejoins.md): A log node with a smaller disk never rejoined once a search alerted.
- [bug-trimmed-feed-spreads](bug-trimmed-feed-spreads.md): One log disk that was short for seconds cost all three their feed for alerts.

### Forced recoveries and rollbacks

- [bug-dropped-survivor-returns](bug-dropped-survivor-returns.md): An earlier survivor came back, and two sound log nodes erased themselves.
- [bug-duplicate-at-reused-position](bug-duplicate-at-reused-position.md): A writer took a position that it had just refused, once it came back as a duplicate.
- [bug-feed-ahead-of-raft-log](bug-feed-ahead-of-raft-log.md): A survivor whose feed was ahead of its Raft log counted for less than it had.
- [bug-feed-inside-a-leap](bug-feed-inside-a-leap.md): `/v1/feed` inside a leap named the wrong cause, and a spent `--without` said nothing.
- [bug-leap-by-slow-clock](bug-leap-by-slow-clock.md): A leap by a clock that was set back landed below an earlier one.
- [bug-lost-history-leftovers](bug-lost-history-leftovers.md): Four ways in which a lost history outlived its leap.
- [bug-lost-narrowing](bug-lost-narrowing.md): After a forced recovery, a router kept boxes from the lost history.
- [bug-lost-plan-holds-matcher](bug-lost-plan-holds-matcher.md): After a forced recovery, a matcher could wait for ever for a plan that was lost.
- [bug-frozen-host-stops-matcher](bug-frozen-host-stops-matcher.md): A matcher that froze with the leader took the election for a rollback, and stopped.
- [bug-lost-post-is-lent](bug-lost-post-is-lent.md): After a rollback, a matcher lent a lost post for a position that was used again.
- [bug-lost-split-ends-all](bug-lost-split-ends-all.md): After `--without`, a lost split or merge ended all of a group's old subscriptions.
- [bug-matcher-history-holes](bug-matcher-history-holes.md): A matcher could load a checkpoint from a history that the log had forgotten.
- [bug-second-without-reuses-positions](bug-second-without-reuses-positions.md): A second forced recovery from another disk used the same positions.
- [bug-sole-survivor-image](bug-sole-survivor-image.md): An old image of a sole survivor made two sound log nodes erase themselves.
- [bug-two-logs-go-on](bug-two-logs-go-on.md): A forced recovery beside nodes that still ran, or a copied cluster, left two logs that both took writes.
- [bug-two-old-logs](bug-two-old-logs.md): A log that had forgotten writes gave their positions out again.
- [bug-without-known-at](bug-without-known-at.md): After a forced recovery, a resumed stream kept a lost post.
- [bug-without-on-both](bug-without-on-both.md): `--without` on both survivors started two logs.
- [bug-without-running-matchers](bug-without-running-matchers.md): A forced recovery that lost one post lost every group.
- [bug-without-skips-leap](bug-without-skips-leap.md): A forced recovery did not leap if the Raft log was shorter than the feed.
- [bug-confirmed-tip-stops-matcher](bug-confirmed-tip-stops-matcher.md): A matcher stopped over posts that the log had already vouched for.
- [bug-damaged-furthest-copy-loses](bug-damaged-furthest-copy-loses.md): One bad bit let a staler copy win a recovery.
- [bug-forced-recovery-loses-store](bug-forced-recovery-loses-store.md): A recovery from a deposed leader threw the store away.
- [bug-lone-survivor-serves-no-store](bug-lone-survivor-serves-no-store.md): The survivor of a recovery served nothing alone.
- [bug-lost-history-alarm-lapses](bug-lost-history-alarm-lapses.md): The report of a lost history ended by itself.
- [bug-recover-as-another-user](bug-recover-as-another-user.md): `recover`, run as root, left files that the node could not open.
- [bug-recovery-drops-paused-winner](bug-recovery-drops-paused-winner.md): A pause of the chosen store node lost its writes.
- [bug-recovery-skips-full-store](bug-recovery-skips-full-store.md): A recovery passed over a store node with a full disk.
- [bug-recovery-strands-moved-shards](bug-recovery-strands-moved-shards.md): A shard whose only copy was on a later holder was not served.
- [bug-restore-after-recovery-remade](bug-restore-after-recovery-remade.md): A restore lost what an earlier recovery had kept.
- [bug-take-back-drops-kept-writes](bug-take-back-drops-kept-writes.md): Taking a recovery back lost writes from before it.
- [bug-unproven-matcher-folder](bug-unproven-matcher-folder.md): An old matcher folder was trusted without proof.
- [bug-choosing-further-copy](bug-choosing-further-copy.md): Choosing the further copy of a shard can leave it with none.
- [bug-unread-checkpoint-loses-furthest](bug-unread-checkpoint-loses-furthest.md): A read error on the furthest copy lets a stale one win a recovery (open).
- [bug-choosing-further-copy-loses-shard](bug-choosing-further-copy-loses-shard.md): Choosing a further copy could leave its shard with none.
- [bug-stale-store-node-answers](bug-stale-store-node-answers.md): A store node that could not reach a rolled-back log answered from the lost history.
- [bug-changed-search-stops-matchers](bug-changed-search-stops-matchers.md): One changed search ended every matcher, at each start.
- [bug-lost-finalize-misjudges-alerts](bug-lost-finalize-misjudges-alerts.md): After a recovery that lost a finalize, alerts were false.
- [bug-parted-copy-replaced-at-start](bug-parted-copy-replaced-at-start.md): A damaged copy of another feed could be replaced just after a restart.
- [bug-planless-gateway-skips-rules](bug-planless-gateway-skips-rules.md): A gateway with no plan guessed the rules.

### Backups and restores

- [bug-backup-stale-follower](bug-backup-stale-follower.md): A backup stayed with a log node that was out of the log.
- [bug-gone-after-restore](bug-gone-after-restore.md): A 410 no longer said whether an id was unsubscribed or lost.
- [bug-moved-log-disks](bug-moved-log-disks.md): A log disk of another restore was taken for this log, and nodes outlived their log.
- [bug-old-restores-share-a-name](bug-old-restores-share-a-name.md): Clusters that an earlier release restored had the original's name.
- [bug-older-backup-after-forced](bug-older-backup-after-forced.md): A restore after a forced recovery gave out lower positions.
- [bug-rehearsal-kills-live-gateways](bug-rehearsal-kills-live-gateways.md): A rehearsal's log nodes could stop the live cluster's gateways.
- [bug-rehearsal-on-dead-address](bug-rehearsal-on-dead-address.md): A rehearsal on a dead node's address misled the live cluster.
- [bug-restore-after-forced](bug-restore-after-forced.md): Positions went back between two restores.
- [bug-restore-cut-at-the-end](bug-restore-cut-at-the-end.md): A restore that was cut short at its end could not be run again.
- [bug-restore-keeps-idle-matcher](bug-restore-keeps-idle-matcher.md): A restored cluster waited for a matcher that the backup did not name.
- [bug-restore-known-at](bug-restore-known-at.md): After a second restore, a resumed stream kept a lost post.
- [bug-restore-later-lane](bug-restore-later-lane.md): Ids of a lost lane got 503, and stalled their stream.
- [bug-restored-matcher-joins-any-log](bug-restored-matcher-joins-any-log.md): A restored matcher folder was adopted by any cluster.
- [bug-restored-planners-duel](bug-restored-planners-duel.md): After a restore, two planners deposed each other for ever.
- [bug-restores-share-peers](bug-restores-share-peers.md): Two restores of one backup had the same Raft peers.
- [bug-store-of-a-later-backup](bug-store-of-a-later-backup.md): One machine that was restored from a later backup decided what was live.
- [bug-early-up-spoils-restore](bug-early-up-spoils-restore.md): One `up` on an unfinished restore spoiled the folder.
- [bug-new-store-from-two-backups](bug-new-store-from-two-backups.md): A store node that was converted from an earlier backup kept another store.
- [bug-new-store-remade-from-feed](bug-new-store-remade-from-feed.md): An empty node made another store than the restore had.
- [bug-planner-name-reused](bug-planner-name-reused.md): No planner acted if another node had the old planner's name.
- [bug-restore-drops-settings](bug-restore-drops-settings.md): A restore on loopback dropped every setting.
- [bug-up-starts-beside-restored-data](bug-up-starts-beside-restored-data.md): After a restore, `up` started an empty cluster.
- [bug-backup-blames-the-shards](bug-backup-blames-the-shards.md): A backup that spanned a forced recovery blamed the shards.
- [bug-backup-blames-the-log](bug-backup-blames-the-log.md): A backup that could not write blamed the log, and its time-out might never come.
- [bug-bodyless-backup-gets-no-store](bug-bodyless-backup-gets-no-store.md): A backup that lacks a post cannot be given a store.
- [bug-cluster-backup-outgrows-single](bug-cluster-backup-outgrows-single.md): A small single server ran out of heap on a cluster's backup.
- [bug-founded-search-stops-matchers](bug-founded-search-stops-matchers.md): After a restore had added a store, matchers could take their own folders for another cluster's.
- [bug-new-store-forgets-spellings](bug-new-store-forgets-spellings.md): A restore that added a store took today's spellings away from `all` and `none`.
- [bug-new-store-refuses-backup](bug-new-store-refuses-backup.md): One ordinary search made a restore refuse to add a store.
- [bug-reconcile-keeps-old-searches](bug-reconcile-keeps-old-searches.md): The steps after a restore left changed and paused searches in their old form.
- [bug-restore-splits-changed-search](bug-restore-splits-changed-search.md): A restore kept half of a changed search.

### The disks of matchers and store nodes

- [bug-damaged-head-called-unreadable](bug-damaged-head-called-unreadable.md): A matcher did not call a checkpoint with a damaged head damaged.
- [bug-damaged-index-deletes-bodies](bug-damaged-index-deletes-bodies.md): One flipped bit in an index deleted a whole file of bodies.
- [bug-dead-matcher-disk-stops-reads](bug-dead-matcher-disk-stops-reads.md): One dead disk gave 503 beside a sound copy, while the feed rested.
- [bug-earlier-checkpoint-loses-shard](bug-earlier-checkpoint-loses-shard.md): A shard that was made again saved an early checkpoint over its good one, and the log trimmed.
- [bug-empty-matcher-hides-bad-disk](bug-empty-matcher-hides-bad-disk.md): A matcher with no copies hid its failing disk.
- [bug-held-matcher-never-catches-up](bug-held-matcher-never-catches-up.md): A matcher with one outsized file did not catch up after its disk had been slow.
- [bug-hung-matcher-disk-stops-reads](bug-hung-matcher-disk-stops-reads.md): One matcher's hanging disk stopped half of all reads.
- [bug-long-posts-fill-disk](bug-long-posts-fill-disk.md): Long posts filled the matchers' disks, and unsubscribes did not free them.
- [bug-passing-read-error-loses-group](bug-passing-read-error-loses-group.md): Two seconds of read errors lost a group.
- [bug-post-damaged-everywhere](bug-post-damaged-everywhere.md): A post that no node had held up streams and backups, and the remedy ended its whole group.
- [bug-read-error-at-load-loses-group](bug-read-error-at-load-loses-group.md): A read error while loading checkpoints lost their groups.
- [bug-read-error-deletes-bodies](bug-read-error-deletes-bodies.md): A passing read error at a matcher's start deleted a sound file of bodies.
- [bug-restart-undoes-repair](bug-restart-undoes-repair.md): A matcher's start deleted the mended copy of a post, and kept the damaged one.
- [bug-returning-matcher-deletes-last-posts](bug-returning-matcher-deletes-last-posts.md): A matcher that returned deleted the last copy of posts while the holders were borrowing them.
- [bug-two-damaged-bodies](bug-two-damaged-bodies.md): One flipped bit on each holder lost the group.
- [bug-unreadable-bodies-never-repaired](bug-unreadable-bodies-never-repaired.md): A file of bodies that could not be read was never repaired.
- [bug-unreadable-checkpoint-stops-matcher](bug-unreadable-checkpoint-stops-matcher.md): A matcher did not start while the head of one checkpoint could not be read.
- [bug-mending-fills-disk](bug-mending-fills-disk.md): A spell of failed reads filled a matcher's disk.
- [bug-scattered-damage-loses-shard](bug-scattered-damage-loses-shard.md): One bad bit in each copy lost a shard.
- [bug-fetch-without-pause](bug-fetch-without-pause.md): A disk whose reads failed was sent its shard again and again.
- [bug-unreadable-record-stops-shard](bug-unreadable-record-stops-shard.md): One record that no store node could read stopped backups, repairs and in the end all writes.
- [bug-scar-spreads-damage](bug-scar-spreads-damage.md): A backup lacked records that only its source could not read.
- [bug-damaged-row-stops-shard](bug-damaged-row-stops-shard.md): A row that no store node could read stopped its shard, or all its expiry.
- [bug-scar-keeps-drain-from-ending](bug-scar-keeps-drain-from-ending.md): Beside a record that no store node could read, a drain never ended.
- [bug-scar-stops-erasure](bug-scar-stops-erasure.md): A record that no store node can read kept its neighbours from being erased.
- [bug-stale-holder-refuses-scar](bug-stale-holder-refuses-scar.md): A holder with a stale copy never took a scarred one.
- [bug-lost-finalize-lets-old-release-in](bug-lost-finalize-lets-old-release-in.md): After a lost finalize, 0.4.0 restored a backup and let renewed posts expire.
- [bug-lost-subscribe-never-erased](bug-lost-subscribe-never-erased.md): A subscription that a forced recovery had lost was never erased.
- [bug-unreadable-post-false-alert](bug-unreadable-post-false-alert.md): An equal put alerted if no store node could read the live post, or its renewal.
- [bug-unreadable-post-cannot-leave](bug-unreadable-post-cannot-leave.md): A post that no store node could read could not be withdrawn, and did not expire.
- [bug-restore-waits-for-lost-record](bug-restore-waits-for-lost-record.md): A restored cluster waited for records that could never come.
- [bug-scarred-subscribe-stops-restore](bug-scarred-subscribe-stops-restore.md): An unreadable subscribe stops all results after a restore.
- [bug-cut-matcher-stops-sleepers](bug-cut-matcher-stops-sleepers.md): A matcher that could not reach the store kept half of all sleepers from being read.
- [bug-damaged-post-stops-other-questions](bug-damaged-post-stops-other-questions.md): One question that met an unreadable post failed the others.
- [bug-mend-drops-former-searches](bug-mend-drops-former-searches.md): A mend dropped the sound former searches of its segment.
- [bug-mended-store-hides-withdrawal](bug-mended-store-hides-withdrawal.md): After a store node had mended itself, a resumed stream kept a withdrawn post.
- [bug-tight-store-never-mends](bug-tight-store-never-mends.md): A store node with less free disk than a shard never repaired a flipped bit.
- [bug-unreadable-post-old-words](bug-unreadable-post-old-words.md): An equal put alerted if its unreadable post had an earlier release's words.

### Placement, repairs and lost groups

- [bug-dead-holders-not-rebuilt](bug-dead-holders-not-rebuilt.md): A group whose holders were all down was not rebuilt, though the feed was whole.
- [bug-deep-plan-stops-repairs](bug-deep-plan-stops-repairs.md): A split that the log rejected took all repairs with it.
- [bug-drain-safe-before-posts-copied](bug-drain-safe-before-posts-copied.md): `drain` said "safe to stop" while the matcher had the only copy of its posts.
- [bug-give-up-ends-too-much](bug-give-up-ends-too-much.md): Giving a group up ended subscriptions that could have been kept.
- [bug-hole-blocks-give-up](bug-hole-blocks-give-up.md): A group that waited at a hole in the feed could not be given up.
- [bug-lanes-pile-up](bug-lanes-pile-up.md): Empty lanes stayed piled up on a few matchers.
- [bug-mended-matcher-never-used](bug-mended-matcher-never-used.md): A matcher that was drained with a bad disk was never used again.
- [bug-one-full-matcher](bug-one-full-matcher.md): One full matcher stopped all subscribes.
- [bug-rebuild-misses-bodies](bug-rebuild-misses-bodies.md): A rebuild said that a sound disk could not read its bodies.
- [bug-rebuild-stalls-survivors](bug-rebuild-stalls-survivors.md): A short pause during a repair stalled the surviving matchers.
- [bug-repair-goes-to-failing-disk](bug-repair-goes-to-failing-disk.md): Repairs were sent to a matcher whose disk took no writes.
- [bug-shed-restart-advises-give-up](bug-shed-restart-advises-give-up.md): After a restart on full disks, `problems` advised giving up sound groups.
- [bug-surge-after-allowance](bug-surge-after-allowance.md): After a million newcomers, a surge landed on one matcher.
- [bug-unsubscribed-reads-lost](bug-unsubscribed-reads-lost.md): After `give-up`, ids that had been unsubscribed were told to subscribe again.
- [bug-served-copy-waits-for-replay](bug-served-copy-waits-for-replay.md): A healthy copy fell into another's replay, and held up all writes.
- [bug-second-copies-replay-for-minutes](bug-second-copies-replay-for-minutes.md): After a restart, second copies got only the routers' spare time.
- [bug-rebuilt-read-waits-for-wake](bug-rebuilt-read-waits-for-wake.md): After a rebuild, a read took three trips to the store.

### Nodes that ran out of memory

- [bug-buffers-outgrow-small-heap](bug-buffers-outgrow-small-heap.md): Long posts ended matchers whose copies took a seventh of the heap.
- [bug-bulk-load-kills-router](bug-bulk-load-kills-router.md): A bulk load ended a router that still reported room.
- [bug-ended-watches](bug-ended-watches.md): Watches that had ended stayed in the gateway's heap, uncounted.
- [bug-log-queues-outgrow-small-heap](bug-log-queues-outgrow-small-heap.md): Long posts ended a log node of 128 MiB.
- [bug-long-keywords](bug-long-keywords.md): Keywords of many words filled the routers before any subscribe was refused.
- [bug-long-watch-id](bug-long-watch-id.md): One watch with an overlong id killed a gateway of 128 MiB.
- [bug-many-headers](bug-many-headers.md): About 230 connections with no token killed a gateway.
- [bug-oversized-group](bug-oversized-group.md): A group of half the heap ended its matchers.
- [bug-paused-planner-kills-matchers](bug-paused-planner-kills-matchers.md): Subscribes with the planner paused ended both holders.
- [bug-replay-fills-router](bug-replay-fills-router.md): A replay of a long feed of subscribes ran a router out of heap.
- [bug-outgrown-group-not-rebuilt](bug-outgrown-group-not-rebuilt.md): A group whose replay did not fit stayed down, though the store had it.
- [bug-replay-outgrows-heap](bug-replay-outgrows-heap.md): A copy stayed unloaded, since its group had once been larger than the heap.
- [bug-resident-memory](bug-resident-memory.md): Resident memory rises to the heap's limit.
- [bug-router-room](bug-router-room.md): The routers' room was lost with them, and blamed on the matchers.
- [bug-slow-readers](bug-slow-readers.md): Slow readers of large results killed the gateway.
- [bug-sorted-batch-kills-matchers](bug-sorted-batch-kills-matchers.md): One sorted batch ended the matchers while `/v1/changes` was open.
- [bug-single-router-room](bug-single-router-room.md): A small single server refused subscribes, and never said that it was ready.
- [bug-tiny-router](bug-tiny-router.md): A router of 32 MiB was filled past what it could route beside.
- [bug-unsubscribes-under-changes](bug-unsubscribes-under-changes.md): A bulk unsubscribe during a catch-up of `/v1/changes` ended both holders.
- [bug-waiting-reads](bug-waiting-reads.md): Reads that were answered together killed the gateway.
- [bug-wordy-posts-kill-nodes](bug-wordy-posts-kill-nodes.md): Long posts ended matchers that were far from full.
- [bug-impatient-edits-end-gateway](bug-impatient-edits-end-gateway.md): Clients that hung up on their edits ended a gateway.
- [bug-many-shards-kill-returning-store](bug-many-shards-kill-returning-store.md): With 255 shards, a store node that returned ran out of heap.
- [bug-wordy-bodies](bug-wordy-bodies.md): Wordy posts in results ended a matcher, or silenced the store.
- [bug-fetches-not-bounded-by-bytes](bug-fetches-not-bounded-by-bytes.md): A matcher's fetches for readers were bounded by count, and not by bytes.
- [bug-alerts-overfill-heaps](bug-alerts-overfill-heaps.md): Valid use of alerts ended store nodes and gateways.
- [bug-batch-of-searches-never-fits](bug-batch-of-searches-never-fits.md): A nearly empty server refused a batch of searches for good.
- [bug-first-router-takes-all-sets](bug-first-router-takes-all-sets.md): The first router to return was given every set's table.
- [bug-large-searches-close-cluster](bug-large-searches-close-cluster.md): A few hundred large searches got everybody's subscribes refused.
- [bug-sleeper-reads-kill-nodes](bug-sleeper-reads-kill-nodes.md): Reads of large sleeping searches ended matchers and store nodes.
- [bug-sleepers-room-given-out-again](bug-sleepers-room-given-out-again.md): A sleeper's room was given out again.
- [bug-watch-of-large-sleepers](bug-watch-of-large-sleepers.md): One watch of large sleepers ended both matchers.

### Writes, routing and overload

- [bug-batch-overtakes-after-full-log](bug-batch-overtakes-after-full-log.md): The rest of a swollen batch overtook the lines that a full log had refused.
- [bug-costly-posts-delay-all](bug-costly-posts-delay-all.md): One client's long posts made everybody's results late.
- [bug-data-keys](bug-data-keys.md): The names in earlier posts' data made valid posts fail.
- [bug-declined-ask-waits-on-slow-router](bug-declined-ask-waits-on-slow-router.md): One slow router stopped two matchers, though two other routers were well.
- [bug-drained-router-stops-results](bug-drained-router-stops-results.md): Results stopped when the last undrained router died, though a drained one was up.
- [bug-large-summary](bug-large-summary.md): A summary past 96 MiB closed its link every time.
- [bug-long-batch-reordered](bug-long-batch-reordered.md): A 429 inside a long batch let later writes go ahead.
- [bug-other-content-is-duplicate](bug-other-content-is-duplicate.md): Other content under a used id could pass for a retry.
- [bug-poison-tick](bug-poison-tick.md): One legal batch stopped every router.
- [bug-retried-long-posts-stall](bug-retried-long-posts-stall.md): A retry of stored long posts waited for a feed that rested.
- [bug-retry-poisons-gateway](bug-retry-poisons-gateway.md): One retry at a change of leader made a gateway refuse it for good.
- [bug-slow-steps-never-throttled](bug-slow-steps-never-throttled.md): Posts that were dear enough were never slowed.
- [bug-starting-gateway-reorders](bug-starting-gateway-reorders.md): A gateway that had just started let posts overtake a subscribe.
- [bug-frozen-node-still-writes](bug-frozen-node-still-writes.md): A test listed the files of a node that was not yet frozen.
- [bug-usage-error-repeats-token](bug-usage-error-repeats-token.md): A usage error repeated the token.
- [bug-replaced-record-not-dead-lettered](bug-replaced-record-not-dead-lettered.md): A bad Kafka record that a later one replaced was not reported.
- [bug-test-counts-class-loading](bug-test-counts-class-loading.md): A test of allocation counted the loading of classes.
- [bug-just-expired-post-enters](bug-just-expired-post-enters.md): A post that had only just expired entered results.
- [bug-repeat-is-moved-up](bug-repeat-is-moved-up.md): A repeated match came as `moved_up`.
- [bug-paused-leader-steps-down](bug-paused-leader-steps-down.md): A leader on crowded cores steps down while another log node restarts.
- [bug-swollen-batch-test-flaky](bug-swollen-batch-test-flaky.md): A test of swollen batches failed on a loaded machine.
- [bug-full-link-starves-readers](bug-full-link-starves-readers.md): A backlog of fills made the store refuse what readers waited for.
- [bug-stop-closes-unread-request](bug-stop-closes-unread-request.md): A stopping gateway closed connections with requests in them.
- [bug-thawed-gateway-stores-again](bug-thawed-gateway-stores-again.md): A gateway that woke from a long pause stored abandoned writes again.
- [bug-api-small-mismatches](bug-api-small-mismatches.md): Three small mismatches between the API and its manual.
- [bug-dead-shard-stops-batch](bug-dead-shard-stops-batch.md): An edit to a dead shard fails the later lines of its batch.
- [bug-delete-with-a-body](bug-delete-with-a-body.md): A DELETE's body was dropped, or was refused after the write had left.
- [bug-late-put-undoes-withdrawal](bug-late-put-undoes-withdrawal.md): A keyed PUT or DELETE that came late undid a newer write.
- [bug-post-shows-both-versions](bug-post-shows-both-versions.md): A `POST` that reuses a live id showed beside the old post.
- [bug-reset-hides-refusal](bug-reset-hides-refusal.md): A client saw a reset in place of 414, 431 or 400.
- [bug-wider-window-admits-late-try](bug-wider-window-admits-late-try.md): A widened retry window let a forgotten write in again.
- [bug-change-readers-not-counted](bug-change-readers-not-counted.md): Placement did not count the readers of all changes.
- [bug-fill-flood](bug-fill-flood.md): Fills had no limit.
- [bug-keyless-flood](bug-keyless-flood.md): Without keys, a flood of short posts delayed the others.
- [bug-lag-grows-with-gateways](bug-lag-grows-with-gateways.md): A lone writer's lag had no bound.
- [bug-late-routers-feed-themselves](bug-late-routers-feed-themselves.md): Late routers got more to send, and reads were refused.
- [bug-light-caller-refused](bug-light-caller-refused.md): Beside a flood, the light caller was refused.
- [bug-limits-off-at-the-edge](bug-limits-off-at-the-edge.md): Three limits were not what the manual says.
- [bug-repeated-ids-run-out-of-time](bug-repeated-ids-run-out-of-time.md): A batch that repeats ids hundreds of times gets 503 for its last lines (open).
- [bug-repost-alerts-as-new](bug-repost-alerts-as-new.md): A `POST` that replaces a post had the cause `new`.
- [bug-source-read-skips-claim](bug-source-read-skips-claim.md): A read of a source gave a position past a claim that its epoch lacked.
- [bug-restart-refuses-writes](bug-restart-refuses-writes.md): A restart's lag, or a slow link's, was blamed on a modest writer.
- [bug-stall-lets-flood-in](bug-stall-lets-flood-in.md): After a stall, a flood went in whole.
- [bug-stalled-store-refuses-posts](bug-stalled-store-refuses-posts.md): A store that stood still, or was cold, refused everybody's posts.
- [bug-surge-falls-on-posts](bug-surge-falls-on-posts.md): A surge's cost fell on those who post.
- [bug-withdrawals-unpriced](bug-withdrawals-unpriced.md): A heap of withdrawals delayed everybody.
- [bug-cold-cluster-refuses](bug-cold-cluster-refuses.md): A new cluster refuses a modest writer.
- [bug-delayed-sending-stores-twice](bug-delayed-sending-stores-twice.md): A delayed sending stored a subscribe twice.
- [bug-election-reorders-batch](bug-election-reorders-batch.md): A change of leader let the end of a batch overtake its beginning.
- [bug-keyless-before-finalize](bug-keyless-before-finalize.md): Before a finalize, a keyless repeat could undo a later write.
- [bug-slow-batch-keeps-old-words](bug-slow-batch-keeps-old-words.md): Posts that were on their way at a finalize kept the old words.
- [bug-door-blames-callers](bug-door-blames-callers.md): The log's delay was counted against callers.
- [bug-late-sweeps-stop-fills](bug-late-sweeps-stop-fills.md): Late expiries kept the log slow, and stopped all fills.

### Streams and changes

- [bug-changes-id-before-a-loss](bug-changes-id-before-a-loss.md): A reader of changes could miss a match after a restore.
- [bug-changes-last-event-id](bug-changes-last-event-id.md): A generic client that reconnected to the changes skipped matches.
- [bug-changes-progress-without-copy](bug-changes-progress-without-copy.md): A resting stream of changes repeated `progress` while groups had no copy.
- [bug-changes-rest-silent](bug-changes-rest-silent.md): A resting `/v1/changes` repeated no `progress` until `every_ms` had passed.
- [bug-changes-slow-reader](bug-changes-slow-reader.md): A slow reader of changes had no position to resume from.
- [bug-changes-stalled-copy](bug-changes-stalled-copy.md): One stalled copy stopped the changes of all groups.
- [bug-cut-gateway-misses-splits](bug-cut-gateway-misses-splits.md): A gateway that reached no log node could not read a group that had since been split.
- [bug-cut-off-changes](bug-cut-off-changes.md): A stream of changes on a machine that was cut off looked idle.
- [bug-finished-streams](bug-finished-streams.md): Stuck streams that had finished were never closed.
- [bug-late-revocation](bug-late-revocation.md): A revoked token's streams stayed open for up to 6 s.
- [bug-progress-late-while-healthy](bug-progress-late-while-healthy.md): `progress` was over 2 s late while `healthy` was true.
- [bug-slow-uploads-push-each-other-out](bug-slow-uploads-push-each-other-out.md): Slow uploads of wide watches pushed each other out.
- [bug-stalled-readers-delay-new-stream](bug-stalled-readers-delay-new-stream.md): A stream that opens amid 10,000 stalled readers waited over 2 s.
- [bug-watch-failover](bug-watch-failover.md): After one matcher's loss, the survivor refused every read and new stream.
- [bug-changes-eventsource](bug-changes-eventsource.md): An `EventSource` on `/v1/changes` got every match again, or was closed for good.
- [bug-changes-miss-after-a-wait](bug-changes-miss-after-a-wait.md): `/v1/changes` lost a match of a result that had waited.
- [bug-overlapping-waits](bug-overlapping-waits.md): Waits that overlap stopped `progress`, and shut out new streams.
- [bug-return-within-a-tick](bug-return-within-a-tick.md): `/v1/changes` did not send a match that left and came back within a tick.
- [bug-slow-follower-delays-changes](bug-slow-follower-delays-changes.md): A slow log follower put `/v1/changes` 5 s behind, while the cluster said healthy.
- [bug-catching-up-delays-changes](bug-catching-up-delays-changes.md): Readers of changes that caught up held up those that were in step.
- [bug-changes-from-now-start-late](bug-changes-from-now-start-late.md): A stream of changes "from now" began late.
- [bug-first-delta-after-rebuild](bug-first-delta-after-rebuild.md): After a rebuild, a first delta repeated matches that the reader had held all along.
- [bug-merges-starve-changes](bug-merges-starve-changes.md): Merges of groups kept `progress` from a slow reader of changes.
- [bug-progress-passes-newcomers](bug-progress-passes-newcomers.md): A `progress` of the changes passed the first matches of newcomers.
- [bug-slow-link-delays-progress](bug-slow-link-delays-progress.md): Behind a slow link, `progress` was far later than the link.
- [bug-spellings-swamp-the-store](bug-spellings-swamp-the-store.md): Keywords with many spellings swamped the store, and a busy store was given more work.
- [bug-backlog-stops-watches](bug-backlog-stops-watches.md): Other users' late fills, or a queue for the disk, stopped a watch's `progress`. The first fix made resumes repeat.
- [bug-waits-for-fills-stop-progress](bug-waits-for-fills-stop-progress.md): Waits for fills that overlap stopped `progress`.
- [bug-alert-reader-chases-short-disk](bug-alert-reader-chases-short-disk.md): A late reader of alerts could chase a short disk's trimming for ever.
- [bug-alert-reader-waits-at-hole](bug-alert-reader-waits-at-hole.md): A reader of alerts waited for ever at feed that no log node could read.
- [bug-changed-search-calls-news-old](bug-changed-search-calls-news-old.md): After a change of a search, `/v1/changes` called a recent post `moved_up`.
- [bug-edit-before-rewording-alerts](bug-edit-before-rewording-alerts.md): An edit of a post that was not yet reworded alerted as `entered`.
- [bug-late-reader-later-search](bug-late-reader-later-search.md): A reader that was behind was judged by a later version of a search.
- [bug-moved-group-forgets-expiry](bug-moved-group-forgets-expiry.md): A watch was told `unsubscribed` seconds after its search had expired.
- [bug-restart-shortens-alert-retention](bug-restart-shortens-alert-retention.md): A restart of the log trimmed feed that readers of alerts were owed.

### Matching

- [bug-hyphen-chain](bug-hyphen-chain.md): Keywords missed chains of hyphens, sizes, and spellings past 64 KiB.
- [bug-long-keyword-misses](bug-long-keyword-misses.md): A keyword missed another spelling if either had more than six words.
- [bug-short-keyword-counted-as-long](bug-short-keyword-counted-as-long.md): A keyword of four words was treated as one of more than six.
- [bug-turning-rare-skips-a-batch](bug-turning-rare-skips-a-batch.md): A subscription that changed index in the middle of a batch missed its posts.
- [bug-sieve-misses-a-remove](bug-sieve-misses-a-remove.md): A post that came into a result by a word of `all` could stay after its removal.
- [bug-size-read-as-model](bug-size-read-as-model.md): `x4` found "2m x 4m", and `r17` missed "225/45R17,91W".
- [bug-spaced-model-barred](bug-spaced-model-barred.md): `x3` missed "BMW 2.0T X 3".
- [bug-spellings-cut](bug-spellings-cut.md): Posts full of hyphens lost spellings, or were refused.
- [bug-word-history](bug-word-history.md): One text changed how later Japanese was split.
- [bug-old-spellings](bug-old-spellings.md): Old subscriptions and posts kept their release's spellings.
- [bug-one-double-two-numbers](bug-one-double-two-numbers.md): Two spellings of one double were unequal.
- [bug-signs-after-a-hyphen](bug-signs-after-a-hyphen.md): `visualc++` missed "Visual-C++".
- [bug-upgrade-changes-long-numbers](bug-upgrade-changes-long-numbers.md): During an upgrade, two copies gave different results for a filter on a long number.
- [bug-all-misses-one-value](bug-all-misses-one-value.md): A listing with one tag missed a filter for that tag.
- [bug-area-forms-refused](bug-area-forms-refused.md): An area was refused as maps export it.
- [bug-elisions-and-generations](bug-elisions-and-generations.md): `dune` found "d'une", and `iphone 3` found "iPhone 3G".
- [bug-explain-names-wrong-fields](bug-explain-names-wrong-fields.md): `explain` named fields that the post passed, or that the search lacked.
- [bug-plurals-find-common-words](bug-plurals-find-common-words.md): Plurals found a language's commonest words, missed loanwords, and refused short searches.

### Imports

- [bug-bad-row-stops-import](bug-bad-row-stops-import.md): One bad row could end an import.
- [bug-cut-gzip-passes](bug-cut-gzip-passes.md): A gzip file that was cut in a later member's header imported with status 0.
- [bug-cut-row-stores-its-tail](bug-cut-row-stores-its-tail.md): An import stored the tail of a cut row at a wrong place.
- [bug-footer-rejects-last-row](bug-footer-rejects-last-row.md): An import rejected the row above `(200 rows)`.
- [bug-import-wrong-data](bug-import-wrong-data.md): Untidy tables were stored at wrong places, or lost rows.
- [bug-interrupted-pipe-stores-half-row](bug-interrupted-pipe-stores-half-row.md): Half a row was stored when a pipe's writer died.
- [bug-old-resume-name-shifts-rows](bug-old-resume-name-shifts-rows.md): Resuming an earlier release's run stored a row twice.
- [bug-resume-after-mended-rows](bug-resume-after-mended-rows.md): Resuming doubled and skipped rows after a row was deleted or split.
- [bug-resume-edited-row](bug-resume-edited-row.md): Resuming stored an edited row a second time.
- [bug-resume-swaps-users-ids](bug-resume-swaps-users-ids.md): A resumed import gave one user another user's subscription.
- [bug-wrapped-header-shifts-columns](bug-wrapped-header-shifts-columns.md): A heading with a line break shifted the columns.
- [bug-dates-cannot-load](bug-dates-cannot-load.md): No option loaded ordinary dates.
- [bug-export-ends-early](bug-export-ends-early.md): An export that ended early withdrew the rest.
- [bug-export-written-anew](bug-export-written-anew.md): An export that was written anew during its load withdrew its own listings.
- [bug-imported-values-are-texts](bug-imported-values-are-texts.md): Imported prices and tags were stored in forms that no filter matches.
- [bug-loaders-clock-withdraws](bug-loaders-clock-withdraws.md): A load on a machine with a fast clock withdrew listings early.
- [bug-misread-rows-withdraw](bug-misread-rows-withdraw.md): A load withdrew listings whose rows it had misread.
- [bug-sold-listings-stay](bug-sold-listings-stay.md): A nightly load left sold listings live.
- [bug-stalled-load-undoes-later](bug-stalled-load-undoes-later.md): A load that stalled undid a later one.
- [bug-unchanged-listings-alert](bug-unchanged-listings-alert.md): A nightly load alerted for listings that had not changed.
- [bug-last-zero-alerts](bug-last-zero-alerts.md): `72.5` for `72.50` alerted again.
- [bug-older-load-claims-last](bug-older-load-claims-last.md): A load that waited for its first answer undid a later one.
- [bug-restore-revives-sold-listings](bug-restore-revives-sold-listings.md): Sold listings that a restore brought back stayed for good.
- [bug-table-loses-last-rows](bug-table-loses-last-rows.md): A plain table that lost only its last rows passed for whole.
- [bug-older-load-wins-by-fast-clock](bug-older-load-wins-by-fast-clock.md): A fast clock let an older load undo a newer one.
- [bug-newest-job-refused](bug-newest-job-refused.md): The newest load or connector was refused as the older.
- [bug-slash-id-stops-loads](bug-slash-id-stops-loads.md): Behind a proxy, one id with a slash stopped all later loads.
- [bug-ledger-withdraws-confirmed-listing](bug-ledger-withdraws-confirmed-listing.md): After a restore, a ledger withdrew a listing that another writer had put.
- [bug-gzip-cut-between-members](bug-gzip-cut-between-members.md): With `--whole`, a gzip export without its last member withdrew live listings.
- [bug-import-drops-area-and-pause](bug-import-drops-area-and-pause.md): An imported search lost its area or its pause.
- [bug-kafka-misreads-change-feeds](bug-kafka-misreads-change-feeds.md): The Kafka sink misread more of what databases send.
- [bug-kafka-new-topic-loses-start](bug-kafka-new-topic-loses-start.md): The Kafka sink skipped the start of a topic that was made anew.
- [bug-kafka-reads-on-after-old-disks](bug-kafka-reads-on-after-old-disks.md): The Kafka sink read on after all log disks had gone back.
- [bug-kafka-skips-deleted-records](bug-kafka-skips-deleted-records.md): The Kafka sink jumped over records that retention had deleted.
- [bug-postgres-example](bug-postgres-example.md): The PostgreSQL example broke the site's writes, and let the posts drift from the table.

### Clients and the live page

- [bug-busy-stream-keeps-cut-gateway](bug-busy-stream-keeps-cut-gateway.md): A busy watch stayed on a gateway that could not serve all of it.
- [bug-close-before-futures](bug-close-before-futures.md): Java's close returned before the writes' futures were done.
- [bug-cut-off-gateway-keeps-writers](bug-cut-off-gateway-keeps-writers.md): Writers never left a gateway that was cut off from the log.
- [bug-known-loses-data-json](bug-known-loses-data-json.md): A watch resumed from saved results lost the text of their data.
- [bug-largest-post-through-clients](bug-largest-post-through-clients.md): The clients refused a post within 60 bytes of the limit.
- [bug-listeners](bug-listeners.md): Three faults in how watches call their listeners.
- [bug-live-page](bug-live-page.md): The live page claimed what had not happened, and lost subscriptions.
- [bug-one-bad-certificate](bug-one-bad-certificate.md): One gateway's bad certificate failed the Java clients that drew it.
- [bug-outage-holds-writes-past-patience](bug-outage-holds-writes-past-patience.md): Queued writes waited many times the client's patience.
- [bug-page-live-after-clock-change](bug-page-live-after-clock-change.md): The live page said "live" while it was held up, after the clock was set back.
- [bug-patience-ends-before-last-gateway](bug-patience-ends-before-last-gateway.md): A command gave up before it had tried the sound gateway.
- [bug-refusal-hides-stored-write](bug-refusal-hides-stored-write.md): The clients reported a stored write as finally refused.
- [bug-refused-subscribe-blocks-writes](bug-refused-subscribe-blocks-writes.md): One refused subscribe held up all of a client's writes.
- [bug-second-tab-loses-subscription](bug-second-tab-loses-subscription.md): A slow second tab made the live page forget its new subscription.
- [bug-seventh-browser-watch](bug-seventh-browser-watch.md): A browser's seventh watch never started.
- [bug-slow-link](bug-slow-link.md): On a slow link, imports failed and a Java watch never showed its result.
- [bug-slow-progress-keeps-dead-gateway](bug-slow-progress-keeps-dead-gateway.md): A long progressMs kept a JavaScript watch on a dead gateway.
- [bug-slow-upload-gets-412](bug-slow-upload-gets-412.md): A slow upload got 412 until its patience ended.
- [bug-token-server-blip-ends-watch](bug-token-server-blip-ends-watch.md): One error page from the token server ended a watch.
- [bug-unsubscribes-behind-posts](bug-unsubscribes-behind-posts.md): A client's unsubscribes waited behind its refused posts.
- [bug-wide-watch-behind-nginx](bug-wide-watch-behind-nginx.md): A wide watch failed behind a default nginx.
- [bug-wide-watch-on-slow-link](bug-wide-watch-on-slow-link.md): A wide watch never begins on a slow uplink.
- [bug-clients-alter-values](bug-clients-alter-values.md): The clients changed floats, NaN and invalid dates.
- [bug-full-store-blocks-withdrawals](bug-full-store-blocks-withdrawals.md): A client could not withdraw posts from a full store.
- [bug-given-up-write-lands-late](bug-given-up-write-lands-late.md): A write that a client had given up undid its later ones.
- [bug-kafka-replaced-worker](bug-kafka-replaced-worker.md): A replaced Connect worker wrote over its successor.
- [bug-kafka-settings-and-keys](bug-kafka-settings-and-keys.md): The manual's connector applied aborted transactions, and merged binary keys.
- [bug-listener-exception-hangs](bug-listener-exception-hangs.md): A checked exception ended a Java stream, and `done()` never said so.
- [bug-live-page-misleads](bug-live-page-misleads.md): The live page misled in small ways.
- [bug-null-key-withdraws-twice](bug-null-key-withdraws-twice.md): JavaScript's `withdraw(id, null)` had no key.
- [bug-proxy-answer-taken-for-fact](bug-proxy-answer-taken-for-fact.md): A proxy's 404 said that a live post was gone.
- [bug-resend-after-412](bug-resend-after-412.md): The clients stored a write twice, by answering a 412.
- [bug-claim-outlives-release](bug-claim-outlives-release.md): A sink would dead-letter everything after a return to 0.4.0.
- [bug-kafka-consumer-protocol](bug-kafka-consumer-protocol.md): With `group.protocol=consumer`, a rebalance failed the sink's tasks.
- [bug-kafka-full-store](bug-kafka-full-store.md): The Kafka sink could not free a full store.
- [bug-kafka-grown-topic](bug-kafka-grown-topic.md): A replay of a topic that has got more partitions brings listings back.
- [bug-kafka-map-keys](bug-kafka-map-keys.md): The sink mangled a map's keys, and numbers in text.
- [bug-kafka-merged-topics](bug-kafka-merged-topics.md): A rebalance during an outage skipped records of merged topics.
- [bug-kafka-misreads-database-rows](bug-kafka-misreads-database-rows.md): The sink kept deleted rows live, and took prices for text.
- [bug-kafka-reads-on-after-restore](bug-kafka-reads-on-after-restore.md): After a restore the sink read on from its offsets, so sold listings stayed live.
- [bug-kafka-old-connector](bug-kafka-old-connector.md): A replaced Kafka connector wrote over its successor.
- [bug-kafka-ungrown-topic-refused](bug-kafka-ungrown-topic-refused.md): The sink refused topics that had never grown.
- [bug-kafka-wide-poll](bug-kafka-wide-poll.md): A poll of over 200 partitions stopped the sink.
- [bug-live-post-missed-behind-prefix](bug-live-post-missed-behind-prefix.md): Behind a path prefix, the clients said that a live post was absent.
- [bug-page-takes-prices-for-text](bug-page-takes-prices-for-text.md): The live page took `1,200` for text.
- [bug-forward-misreads-webhook](bug-forward-misreads-webhook.md): `forward` repeated alerts that had been taken, and kept a place that was refused.
- [bug-java-keeps-to-quick-broken-gateway](bug-java-keeps-to-quick-broken-gateway.md): The Java client sent every retry back to a gateway that was quick but broken.
- [bug-page-loses-alerts](bug-page-loses-alerts.md): The live page lost alerts at a reload, and mishandled its area.
- [bug-python-signals](bug-python-signals.md): A signal's handler or a callback could end a Python stream, or hang all writes.
- [bug-python-workers-share-socket](bug-python-workers-share-socket.md): Under uWSGI the Python client gave one user another's answers.
- [bug-search-sent-back-differs](bug-search-sent-back-differs.md): A search that was read and sent back lost digits, or kept what had been changed.

### Clocks, expiry and erasure

- [bug-confirmed-listing-vanishes](bug-confirmed-listing-vanishes.md): A listing vanished just after a `PUT` had confirmed it.
- [bug-erasure-deletes-last-copies](bug-erasure-deletes-last-copies.md): Erasure deleted the only copies of the store.
- [bug-erasure-holes](bug-erasure-holes.md): Removed posts outlasted `erase_seconds` on running nodes, in silence.
- [bug-expired-post-alerts](bug-expired-post-alerts.md): Posts that had expired entered results, and alerted users.
- [bug-fast-store-clock](bug-fast-store-clock.md): A clock that was once fast kept withdrawn posts on disk.
- [bug-slow-backup-clock](bug-slow-backup-clock.md): A slow clock, or a bad bit, made a converted store expire early.
- [bug-slow-gateway-clock](bug-slow-gateway-clock.md): One gateway's slow clock removed confirmed posts.
- [bug-slow-leader-clock](bug-slow-leader-clock.md): The leader's slow clock stopped all expiry, in a healthy cluster.
- [bug-fast-clock-keeps-posts](bug-fast-clock-keeps-posts.md): A fast clock gives a post too long a lifetime (partly open).
- [bug-fast-majority-expires-posts](bug-fast-majority-expires-posts.md): Fast clocks on most of the hosts that were up expired posts early.
- [bug-restarts-stop-log-erasure](bug-restarts-stop-log-erasure.md): A log node that restarted daily never erased its old feed.
- [bug-expired-posts-after-outage](bug-expired-posts-after-outage.md): After an outage of the store, streams got posts that had expired.
- [bug-slow-clock-lets-expired-in](bug-slow-clock-lets-expired-in.md): One slow clock let expired posts into streams.
- [bug-few-hosts-let-expired-in](bug-few-hosts-let-expired-in.md): With over half of the hosts down, no post seemed overdue.
- [bug-came-expired-makes-moved-up](bug-came-expired-makes-moved-up.md): A post that came expired made a match come again as `moved_up`.
- [bug-overdue-match-stops-group](bug-overdue-match-stops-group.md): One expired post that nobody could read stopped its group's changes.
- [bug-restart-makes-match-overdue](bug-restart-makes-match-overdue.md): After a matcher's restart, a match that had entered in time was held back.
- [bug-checker-owes-an-expired-post](bug-checker-owes-an-expired-post.md): The fault tests' checker demanded a result for a post that came expired.
- [bug-erasure-falsely-late](bug-erasure-falsely-late.md): A sound cluster said that it could not erase.
- [bug-first-search-stays](bug-first-search-stays.md): The store keeps a changed subscription's first search until the subscription ends.
- [bug-overdue-after-outage](bug-overdue-after-outage.md): Just after an outage, a relisting alerted nobody, and an expired search was alerted.
- [bug-stale-clocks-hold-results](bug-stale-clocks-hold-results.md): After two clocks went back, matchers held results for a sweep that was not coming.
- [bug-slow-clock-trims-alert-feed](bug-slow-clock-trims-alert-feed.md): One slow clock, with a host down, made the log drop all its feed for alerts.
- [bug-rebuilt-group-forgets-expiry](bug-rebuilt-group-forgets-expiry.md): After a rebuild, an expiry was told as `unsubscribed`.

### Access

- [bug-error-repeats-token](bug-error-repeats-token.md): An error repeated a misplaced token.
- [bug-owners-can-be-guessed](bug-owners-can-be-guessed.md): Any subscribe token could collect users' locations and end their searches.
- [bug-revoked-token-finishes-request](bug-revoked-token-finishes-request.md): A revoked token finished the requests that it had opened.
- [bug-unreadable-tokens-stay](bug-unreadable-tokens-stay.md): A token that was removed from an unreadable file kept its access.

### Monitoring and running nodes

- [bug-alert-false-lag](bug-alert-false-lag.md): `NearwatchNodeLagging` stayed on for a matcher that had caught up.
- [bug-alert-short-disk](bug-alert-short-disk.md): `NearwatchDiskFailing` never fired for a log node below its reserve.
- [bug-alert-stalled-results](bug-alert-stalled-results.md): Nothing paged when results stopped altogether.
- [bug-fork-alert-misses](bug-fork-alert-misses.md): The alert for a forked feed misses a fork soon after a start.
- [bug-hanging-name-server](bug-hanging-name-server.md): A name server that hung stopped a node's disk.
- [bug-healthy-flaps-for-log-node](bug-healthy-flaps-for-log-node.md): `healthy` could be false for half a second with no fault.
- [bug-replaced-node-wins](bug-replaced-node-wins.md): A replaced node that woke stopped its replacement.
- [bug-silent-exit](bug-silent-exit.md): A thawed matcher exited with no message.
- [bug-start-misnames-disk-error](bug-start-misnames-disk-error.md): A disk's error at a node's start read as another node's folder.
- [bug-stuck-token-files](bug-stuck-token-files.md): One unreadable token file stopped all revocation.
- [bug-up-after-power-cut](bug-up-after-power-cut.md): After a power cut, `up` no longer started on its folder.
- [bug-up-overwrites-cluster-file](bug-up-overwrites-cluster-file.md): `up` overwrote the operator's cluster file.
- [bug-up-with-drained-gateway](bug-up-with-drained-gateway.md): `up` never said `ready` beside a drained gateway or an absent node.
- [bug-up-with-own-settings](bug-up-with-own-settings.md): `up` failed with a certificate or a heap of the user's choice.
- [bug-gate-passes-late-run](bug-gate-passes-late-run.md): The bench passed a run with a wait of 6.7 s.
- [bug-healthy-without-listed-nodes](bug-healthy-without-listed-nodes.md): `healthy` was true without nodes that the cluster file listed.
- [bug-joined-node-has-default-settings](bug-joined-node-has-default-settings.md): A node that joined with `--log` ran on the default settings.
- [bug-old-store-out-of-reach](bug-old-store-out-of-reach.md): A store of 0.4.0 counted as out of reach during an upgrade.
- [bug-store-drain-never-ends](bug-store-drain-never-ends.md): The restart in turn stopped at the first store node.
- [bug-target-label-silences-alerts](bug-target-label-silences-alerts.md): A scrape target's `node` label silenced the alerts about nodes.
- [bug-copies-stay-out-of-reach](bug-copies-stay-out-of-reach.md): Copies stayed on a matcher that no gateway could reach.
- [bug-cut-followers-are-healthy](bug-cut-followers-are-healthy.md): `healthy` did not cover Raft's ports between followers.
- [bug-deposed-leader-exits](bug-deposed-leader-exits.md): A log node exited as it lost the lead.
- [bug-hand-over-while-a-node-is-down](bug-hand-over-while-a-node-is-down.md): A late leader handed over while another log node was down.
- [bug-stalled-twin-starts](bug-stalled-twin-starts.md): A second process under one name started, since it had stalled.
- [bug-upgraded-log-node-forks](bug-upgraded-log-node-forks.md): Every upgrade from 0.4.0 forked a log node.
- [bug-drop-takes-sound-keys](bug-drop-takes-sound-keys.md): Dropping damaged retry keys dropped sound ones too.
- [bug-alerts-gone-on-one-log-node](bug-alerts-gone-on-one-log-node.md): A reader of alerts got 410 for feed that two log nodes still had.
- [bug-alert-reader-chases-trimming](bug-alert-reader-chases-trimming.md): The `oldest` of a 410 was trimmed before it was told.
- [bug-gate-misjudges-expiries](bug-gate-misjudges-expiries.md): The bench's gate called right results inexact, and passed lost expiries.
- [bug-single-server-starts](bug-single-server-starts.md): Four small faults in a single server's start.
