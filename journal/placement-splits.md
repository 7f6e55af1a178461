# Placement: the choice of split

## The problem

A cut does not change how many insertions there are, only how many posts each side is sent. A holder prices a cut by latitude, by
longitude and by keyword on up to 4,096 subscriptions and 512 recent posts, and falls back on a hash where none separates anything.

## How much the keyword cut gains

**On the default traffic, nothing.** The plan for 1,000 matchers had no cut by keyword. We found it to pay only when posts have about
one word *and* pins stand within about a kilometre. Fan-out in the simulator, 16 matchers, one run each:

| traffic | area alone | keyword with a margin of 10% | with 30% (the default) |
|---|--:|--:|--:|
| default | 3.3 | 3.3 | not run |
| words that go with places | 3.3 | 3.3 | not run |
| one word in 80% of posts | 3.3 | 3.3 | not run |
| five tiny towns, default words | 3.6 | 4.2 | 3.8, with no keyword cut made |
| five tiny towns, one word a post and a subscription | 2.0 | 1.2 | **1.3** |

A post has 3 to 8 words and passes if any one does, so halving a group's vocabulary removes few posts. A subscription is also placed
by one keyword and brings its others along. Meanwhile radii shrink, which improves a cut by area for as long as it stands.

A group that is split for its size alone is young, and is cut by keyword only if its pins are that close. We
feared that on young groups, whose circles all cover the map, keyword cuts would win every time and ruin the plan. With
that guard removed, they were 5 of 234 cuts, and 41 of 232 with one keyword a subscription, and fan-out
hardly moved (3.3 and 3.4, against 3.3 and 3.5). The guard stays, since those cuts bought nothing either.

## Phrases and long posts

A post counted as one probe however many of its terms passed, and a sample kept a post's first 64 terms, and so never a phrase. Now each further term has a price, and a sample keeps
the terms for which the post was sent. A first try at this was taken back, since its own test failed: the posts' load fell evenly on all subscriptions, so a cut for load was a cut by size.

My first mending charged a post to the subscriptions whose sampled boxes let it through. The lighter side's share of the size was still 0.44, where it should be under 0.3: most posts that a group is sent
pass no *sampled* box. A post is now charged by word alone, to the sampled subscriptions that have it.

We expected long posts to favour a cut by keyword, since it halves the terms of each post where a cut by area in a small town does nothing. They do not. Both sides are still sent every post, and a subscription
brings its other keywords along. On listings the pricer chose a keyword only with one keyword a subscription, and gained nothing by it.

| 16 simulated matchers | splits by keyword | fan-out: with them, by area alone | busiest, cores: with them, by area alone |
|---|--:|--:|--:|
| two spots of 15 m; posts of one word, one keyword each | 69 | **2.6**, 3.0 | **0.002**, 0.004 |
| five towns of 100 m; the same | 37 | 2.2, 2.1 | 0.004, 0.005 |
| five towns; listings, one keyword each | 11 | 6.2, 6.1 | 0.011, 0.011 |
| two spots; the default words | 0 | 6.5, 6.4 | 0.008, 0.008 |
| two spots; listings | 0 | 6.9, 6.6 | 0.010, 0.011 |
| the whole map; listings | 0 | 7.0, 7.0 | 0.016, 0.017 |

These are single runs of `bin/nearwatch bench placement --strategies nearwatch,area-cost`, with 100,000 to 200,000 subscriptions. The first row adds
`--cities 2 --city-spread 0.001 --anywhere-share 0 --hotspot-share 0 --max-keywords 1 --min-post-words 1 --max-post-words 1 --post-rate 5000`.

On six real matchers, with five small towns and posts of one word, the planner made one cut by keyword under load, and the gate passed.

## How many pieces

The first version cut a hot group straight into up to 32 pieces of a tenth of a matcher each, and only then moved them. At 40 million
subscriptions the busiest matcher used 6.1 times the mean CPU in the 10 s after a jump, for 3.4 times the counted work: the rest was
splitting and sending. Until they leave, the pieces also multiply the probes on the matcher that can least afford them.

60 matchers, 8 million subscriptions, 18,000 hot posts a second jumping every 30 s; one run each:

| | busiest matcher's worst 10 s, cores | subscriptions moved |
|---|--:|--:|
| never rebalance | 0.220 | 0 |
| split into up to 32, then move | 0.247 | 7.9 million |
| see a leap in 1 s, fade its insertions, move heavy groups whole first | 0.151 | 15.1 million |
| and at most 4 pieces | 0.131 | 14.8 million |
| at most 8 | 0.134 | 14.2 million |
| at most 8, and move whole only if the receiver ends under 55% of the sender, not 75% (then the default) | **0.117** | 12.5 million |

The first planner was worse at its peak than none at all. The last three rows are within the noise of each other. The price of the
gain is about 60% more bytes moved.

On real machines the pause of a split mattered more than its CPU time, and a split for load is now four-way, late and alone
([placement-lag.md](placement-lag.md)).
