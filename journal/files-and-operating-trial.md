# Imports that stop half way, slow clients, and folders in the wrong place

Found by using the package as the manual says. Times are from four cores of a busy machine, which the cluster shared.

## An import that stops

An outage, Ctrl-C or one Latin-1 byte far down left part of a file stored. Running it again stored that part twice, and the ids
of subscriptions under way were lost. With the output on a full disk, all ids were lost and the exit status was 0.

| option | |
|---|---|
| Read the whole file before sending | It does nothing for an outage or a pipe. Not built. |
| Make each row's key from its content | Two users with one pin and the same words would share a subscription. Not built. |
| Go on from a line number | The batch under way is in doubt, and its ids stay lost. Not built. |
| Make the key from a random name for the run and the row's number | The log's own memory of retries does the rest. Chosen. |

A file of 100,000 subscriptions, stopped by SIGTERM, had printed 16,911 ids. Resumed, 17,907 rows were there already, and the
rest were stored. The price is that rows must keep their order, and that the run is resumed within the retry window.

UTF-16 is still refused, with the remedy in the message: the reader has one decoder and guesses nothing.

## Speed

| | before | after | cause |
|---|--:|--:|---|
| Java 17 client told that it has two cores, 200,000 posts | 31.4 s | 2.4 s | `whenCompleteAsync` started a thread for each write |
| The same with four | 3.4 s | 2.6 s | batches of 256,000 characters, now 768 KiB |
| JavaScript client, 500,000 posts | 10.2, 9.6 s | 7.3, 6.0 s | the same, and a draw of randomness for each id |
| `post` of a 52 MB table, 500,000 rows | 8.4, 8.7 s | 6.0, 5.6 s | the same, and patterns compiled for each cell |
| `status` | 1.10, 1.05 s | 0.80, 0.78 s | the JVM's exit waited for the HTTP client's thread |

The same posts, with no ids and ready in files of 5,000, took `curl` 4.2 s. A class archive brought `status` to about 0.6 s; it
was left out, since it needs a writable cache of 15 MB. One write at a time takes 10 to 12 ms in both clients, which is the tick.

## Folders

A matcher given the folder of its namesake in another cluster served that cluster's post as an exact result, and the cluster
called itself healthy: groups and positions are numbered alike everywhere. It now keeps a digest of the key that seals ids, which
is the one thing that differs and never changes. Putting it in each checkpoint would have needed a new version of that format.
A folder from 0.1.0 has no digest, so it is trusted once.

A log node started on a matcher's folder, and a matcher on a log node's, without a word. An empty file now names the owner.
