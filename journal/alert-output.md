# Admission counts a search's output

A search that matches everything has 280 bytes, and calls for an alert for every post. Nothing kept one caller from storing
100,000 of them in a second. Results would not notice, but every reader of alerts would be behind from then on.

Only the last option was built, so the others have arguments and no numbers.

| Option | Verdict |
|---|---|
| Bill the posts for their alerts, as matchers do | It slows the wrong caller, and delays results for a reader's sake |
| Sample the searches that make the work, and hold their writer, as for fills | It comes a second late, and a search that is stored stays |
| Serve broad searches in a lane of their own, which may lag | Others' alerts would flow, but `progress` is common. So no place could be saved, and all readers would be overtaken in the end |
| Refuse by the search's form: no keyword, no filter, a wide radius | `country: US`, or one city in a hotspot, passes every such test |
| A limit on the share of posts that a search matches | A small site with ten posts an hour may want all of them |
| **Try it on a sample of recent posts, against a limit on alerts a second** | Chosen |

- **The sample comes from the feed**, not from the gateway's own writes, since a gateway may get only subscribes. A glance of 50 ms
  each second reads about a twentieth of the feed, and only while some search alerts.
- **Only a search that matches a tenth of the posts goes by the present estimate.** At first all did, but for their first hit, and that was wrong.
  Three of four full runs of `bench alerts` failed for 429s: loading the stock at 50,000 posts a second takes the estimate far past the
  limit for half a minute, as any import would, and ordinary searches with two hits in 960 were then refused.
- **The others go by the lowest estimate of the last five minutes**, and a gateway charges itself for them as long. With no price at all, any number
  that each matched under a tenth were taken. An import, or a herd's post in the sample, is too short to count. Their ceiling is a fifth higher, or broad searches could
  lock them out. Past it even those with no hit are refused, since a search for one post in 2,000 mostly has none. This was tried in simulation, and not at full size.
- **Store nodes try the whole sample again** for each estimate. A running mean would take half a minute to show new searches.

What it does not stop: searches that are loaded before the posts that they match, and the first quarter of a second of subscribes in a cluster where
nothing alerted before. Only pausing a user's search unasked could stop the former. It is also what a million searches
for one rare post look like, and that is allowed.
