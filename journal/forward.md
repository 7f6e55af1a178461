# Alerts to a webhook

Sites want alerts with no reader of their own, and nothing may be lost when the forwarder is killed.

## Choices

- **A command, not a role.** The cluster then calls no address that a user has chosen, and holds no site's secret.
- **No queue on disk.** The feed is the queue. The only state is a progress before which all has been taken. It is saved once a
  second, since a busy stream has ten progresses in that time and a save syncs twice.
- **`webhook-id` is a digest of the body.** An id made of the position would be wrong: a restart forms other batches from the same
  place, and a receiver that drops known ids would lose alerts.
- **`--skip-lost` takes no position.** `oldest` rises as the feed is trimmed, so a number copied from the message would get
  another 410. And `--after` yields to a saved place, or one left in a service's file would go back at each restart.
- **A 413 halves the body**, down to one alert, and later ones stay under three quarters of what was refused. Repeating it
  unchanged would never end. A time-out does not shrink it, since a webhook that hangs for a while would leave tiny batches.
- **Events are passed on as text**, so users' data keeps its spelling.

## Backlogs

These are single runs on four cores of a shared 32-core machine, which also ran the cluster, under a load average of 200 to 330.
So the processor times say more than the others. Each run is a new process with `--after`, timed until a Node server on loopback
has every alert. Posts have 280 characters of text.

| Backlog | Webhook takes | The bare stream | One request at a time | Four |
|---|--:|--:|--:|--:|
| 1,000 posts, one alert each | 0 | 0.4 s | 2.2 s; 2.0 s of processor | 1.2 s; 1.8 s |
| 100,000 posts, one alert each, 55 MB | 0 | 0.8 to 2.1 s | 5.2 s; 5.0 s | 3.0 s; 5.8 s |
| The same | 100 ms | | **24.8 s**; 5.5 s | **6.6 s**; 4.9 s |
| 1,000 posts, 1,000 alerts each, 124 MB | 0 | 2.4 s | 5.7 s; 6.4 s | 3.5 s; 5.4 s |

The worst gap was the wait for the webhook: 200 requests of 100 ms are 20 s in turn, and 5 s four at a time. Only that row's gain
is beyond the machine's noise. The price is order, so a batch goes beside others only if it is full, and has no other version of
a post that is under way. `--requests 1` gives the stream's order throughout.

About a second of each run is the JVM's start. Compiling with C1 alone saved 0.3 s of processor on the small backlog, and took
8.0 s for 5.4 on the wide one, so it was not kept. Printing the wide backlog took 7.5 to 9.1 s of processor.

The process peaked at 440 MB in full flow. With a webhook that never answered and the wide backlog waiting, it had 165 MB after
20 s, with one request at a time.
