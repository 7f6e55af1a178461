# Where the time goes in `market`

## The question for real machines

**At full size, what does a change wait for, and what do the machines do meanwhile?** On one machine of 32 cores the surge [fills the cores](market-with-sleep.md), so every wait there is partly a wait for a processor
that another role holds. That machine also holds only a tenth of the posts and subscriptions. It cannot say which waits are the design's own, nor what sleeping results cost with 100 million posts in the store.

The smallest cluster that holds the data has 12 store nodes of 4 cores, 18 matchers of 3 (for their disks), 6 gateways of 3, 4 routers of 2, 3 log nodes of 3, and 6 load machines of 4.
Once it is loaded, it can also say what a machine that is lost in a second surge costs.
