# One sorted batch ended the matchers while `/v1/changes` was open

**Found by** a model testing the bounds on heavy ticks.

**How it showed.** With 30,000 subscriptions and a reader of `/v1/changes`, a batch of 4,000 posts of 60 words, 1.2 MB and sorted by latitude, ran both matchers of 512 MiB out of heap.
They died again at each restart. With the posts shuffled, or with no reader, none exited.

**Cause.** A step's `Trail` kept 16 bytes for each insertion, and posts that come ever nearer are each inserted into every result: 120 million entries here.
Reading found two more of the kind. The histories were fitted to their room only ten times a second, whatever came between. And each of up to 64 aims kept its own copy of a forgotten step.

**Fix.** A post that enters and leaves within one step is not noted, since nobody can ask for a position inside a step. That leaves at most k entries for a subscription, which is still as much as the engine.
So all trails of a step share one room, and a copy whose trail outgrows it starts its history afresh; its readers take a new aim, as after a restart.
The histories are fitted as soon as a room's worth has been added, and the aims share what leads back to them.

The rest of a step is bounded by its batch or by the subscriptions, never by their product: `Push` has fixed queues, `Pull` an entry for each term, and `Changes` one for each watch.

**Tests.** `HistoriesTest`, and `PageSearchTest.aimsShareWhatLeadsBackToThemAndEachKeepsItsResults`. `HostileLoadIT` sends such batches to real nodes.

**Cost.** A step that pushes over a 64th of the heap's worth of entries out of the results costs the readers their round. The time of such a batch is unchanged: some seconds.
