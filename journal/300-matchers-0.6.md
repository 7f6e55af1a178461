# 0.6.0 on 300 matchers

## The question

**Do 300 matchers now carry all of `tidewell` with no refusal, a fan-out of 12 and equal work?** [The last three runs](300-matchers-0.4.md) failed their gate. Since then, boxes go out by a measured lead, routers form [sets](routing-sets.md) and follow newcomers,
and the planner evens counted work. Those were tried only in the simulator, which has flattered every earlier run. One machine cannot hold 40 million subscriptions on 300 matchers, nor give routers the bytes to send that began the failure.

The smallest cluster that answers it has 300 matchers of one core, 9 gateways of 3, 3 log nodes of 4 and 6 load machines of 4. It has 28 routers of 2, since the simulator says that 20 cannot send what the first seconds after loading need.
