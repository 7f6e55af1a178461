# One sorted batch can end the matchers while `/v1/changes` is open

**Found by** a model testing the bounds on heavy ticks. **It is open**, and has no test yet.

**How it showed.** With 30,000 subscriptions and a reader of `/v1/changes`, a batch of 4,000 posts of 60 words, 1.2 MB and sorted by latitude, ran both matchers of 512 MiB out of heap, in two runs of two.
In one, they died again at their restart. With the posts shuffled, or with no reader, none exited.

**Cause, by reading.** A step's `Trail` keeps 16 bytes for each insertion, with no bound. Posts that come ever nearer are each inserted into every result.
