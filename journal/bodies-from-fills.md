# Keeping the bodies of filled posts

## The problem

A fill names posts without their bodies, and [those were read from the store for each reader](refill-pacing.md). So while a shard was down, every result that showed one of its filled posts waited, and held up its stream's `progress`.
That seemed a small price until groups were [rebuilt from the store](rebuilding-from-the-store.md), after which every post of every result is a filled one.

## The options, on paper

| option | price |
|---|---|
| Checkpoints name these bodies | A checkpoint waits for the store, or names what is not there, which reads as damage |
| Each checkpoint fetches what it can | Up to 90 s with no body, and no compaction meanwhile |
| Compaction asks the engines | A pass over all subscriptions at once, on the loop |
| **A cache in the same files, with its own list for each copy** | One more pass over a copy at each checkpoint, up to about 3 bytes of heap for each such post, and a read of the store by each holder that lacks it |

With the last, every race only loses a cached body, and the next survey gets it again. That includes a compaction that begins before a restarted copy is loaded.

## What still waits

Spares get no body until they move up, since most never do. So a result still waits if a filled spare of the missing shard moves up during the outage, or if its copy was fetched during it.

## The cost

After a rebuild of 600,000 subscriptions on five cores, matchers read up to 50,000 bodies a second, and fills fell from 2,300 a second to about 600. So no body is stocked while over 4,096 results are short. The cost under steady traffic has not been measured.
