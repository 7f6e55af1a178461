# 0.7.0 on 300 matchers

## The question

**Do 300 matchers still carry all of `tidewell`, now that the door, the log's credit and the routes' windows are new?** The [last run that passed](300-matchers-0.6.md) was of a build before all three. With no store there is no sleep,
so `market` says nothing about it, and one machine holds neither 40 million subscriptions on 300 matchers nor 28 routers.

The cluster is that run's: 300 matchers of one core, 9 gateways of 3, 28 routers of 2, 3 log nodes of 4 and 6 load machines of 4. The seed is new.
