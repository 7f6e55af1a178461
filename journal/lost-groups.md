# Lost groups: rebuild, refuse, give up

## The problem

Two runs on real processes showed it. In one, a group was split and both holders then lost their disks. The feed was whole,
yet the group stayed unreadable for good, and subscribes in its area still got 201. In the other, the log went on without two
nodes from a survivor that was 12 s behind. No matcher had lost a byte, but every checkpoint stood at a position that the leap
had passed over, and the groups were lost although the feed held every subscribe.

Both had one root: only a group without parents was ever replayed. The second also met a flag on the copy, whose comment said
that a log which has dropped a copy's position "has dropped its birth too". A leap makes that false.

## Rebuilding

| option | verdict |
|---|---|
| Start the lane's first groups empty, and let them replay through their splits and merges | Not built. The plan does not remember its first groups, and one matcher would make every descendant of a root, which may be most of the cluster |
| Replay the feed into one empty engine, and pick subscribes by the present plan | Chosen. A group covers the same keys all its life, so this gives its state at its birth in its own memory. Routers need no change |

The price is that the matcher reads every post of the retained feed, unfiltered, once for all its groups of one origin. I have
not timed that on a full gigabyte. Groups without parents go the same way, with nothing to replay, so the flag is gone.

Four tests of the matcher failed at once, because a rebuild mended what they broke before the halves of a merge could meet. They
had relied on "has parents" meaning "cannot be replayed". They now trim the feed first, as does one test of trimming.

A group's origin is 0 unless it has no parents, or descends only from groups that were given up. Recording each lane's birth would
be better for lanes that are added late. But log nodes that opened older checkpoints at different entries would then work out
different plans, so I left it.

## Refusing

My first design judged a subscribe at the gateway, by its place. But the log picks the anchor and the lane, so the gateway would
have had to refuse every candidate of a keyword or hash split, and to answer 503 after the fact for a crowd dealt into a lost lane.
Instead the request names the closed groups, and the log rejects a subscribe that lands in one. The list is in the entry, so the
state machine still depends on nothing else. Retries of stored subscribes are answered as before.

A group is closed when it has no live copy and the feed cannot rebuild it. Waiting until it is surely lost would acknowledge
subscribes for as long as its holders are down, and those would go with it. Closing every group without a live copy would refuse
subscribes at a cluster's first start, when the feed can always make good.

## Giving up

The step replaces the group by an empty one without parents. The plan keeps a pruned copy of the lane's tree for each loss. A mark
on the group would not do: after a merge with a sound sibling, one group has both lost and sound keys from before the loss.

I expected to need a new way for streams to end. None was needed: the empty group never had the old ids, so its matcher says that
they are gone, through the same code that orders an `end` before the next `progress`. The gateway only changes the reason.

A plan without losses keeps its bytes, so stored plans need no migration: a spare bit beside `paused` says that losses follow.

"Lost" needs every matcher and log node up, and no matcher with state that may yet become the group, for 4 s. Time alone never
makes a group lost. In every seed an operator asks both gateways every 700 ms to give up whatever is lost, and the seed fails if
one agrees without a disaster.

An id whose subscribe went with the log nodes in a forced recovery read as "unsubscribed", since no matcher has it. The record that
marks a leap now says where the leap began, the plan keeps that among its losses, and such an id reads as lost too.

## What the seeds found

Of the first 150 seeds, 28 had a disaster and 3 failed. One failure was mine: a matcher's offers can name a group twice, and I had
put them in a set that forbids repeats. In the other two the feed seemed not to be trimmed. It had stopped: the simulated users
retried their refused subscribes for ever, until no one else was let in, and the open segment never closed. Half of the users who
are refused for a closed group now go away.

With that, 500 seeds passed. Of those, 97 had a disaster, and 948 groups were given up.

## Not covered at first

These have since been mended: see [dead holders](bug-dead-holders-not-rebuilt.md) and [giving up](bug-give-up-ends-too-much.md).

- A group whose holders are all down is rebuilt only when one of them is started again, if need be on an empty folder.
- A merged group with one surviving parent is rebuilt only if the feed can rebuild both.
- Giving up ends all of a group's subscriptions, also recent ones whose records are still in the feed.
