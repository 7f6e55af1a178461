# 0.4.0 on 300 matchers

## The question

**Do 300 matchers carry all of `tidewell` with no refusal and with equal work?** The last run there failed its gate, with a balance of 1.58 and a fan-out of 23.
The simulator [found a cause](placement-many-matchers.md) for the balance, and explains under half of the fan-out. It has no refusals at all.
One machine cannot hold 300 matchers with 40 million subscriptions, and they would take one another's processor time, which the planner goes by.

The smallest cluster that answers it has 300 matchers of one core, 9 gateways of 3, 12 routers of 2, 3 log nodes of 4, and 6 load machines of 4.
