# 0.7.0 on 300 matchers

## The question

**Do 300 matchers still carry all of `tidewell`, now that the door, the log's credit and the routes' windows are new?** The [last run that passed](300-matchers-0.6.md) was of a build before all three. With no store there is no sleep,
so `market` says nothing about it, and one machine holds neither 40 million subscriptions on 300 matchers nor 28 routers.

The cluster is that run's: 300 matchers of one core, 9 gateways of 3, 28 routers of 2, 3 log nodes of 4 and 6 load machines of 4. The seed is new.

## The run

It had commit fe414674, seed 313 and the command of the [manual](../docs/performance.md#forty-million-subscriptions) (`reports/300-matchers-0.7`). Every checked answer was right. **The gate failed**, for waits of up to 7.4 s and 162 refusals.

| | Aim | 30b7e686 | fe414674 |
|---|--:|--:|--:|
| The gate | passes | passed | **failed** |
| Loading, s | | 237 | **454** |
| Freshness p50; p99; max, ms | | 114; 333; 945 | 183; 1,875; 7,406 |
| Fan-out | 12 | 11.1 | 10.4 |
| Balance by counted work, median window | 1.2 | 1.19 | 1.20 |
| Cores in use | | 43.3 | 44.8 |
| Most cores withheld from one gateway, of 3, on average | | 0.26 | **1.81** |

These are the cores of each role in the measured time.

| | Provided | Computing | In the kernel | Tunnel | Withheld | Idle |
|---|--:|--:|--:|--:|--:|--:|
| Gateways | 27 | 5.6 | 2.0 | 4.3 | 5.8 | 5.6 |
| Log | 12 | 1.1 | 0.5 | 0.9 | 0.5 | 7.8 |
| Routers | 56 | 6.0 | 1.1 | 3.0 | 3.6 | 39.5 |
| Matchers | 300 | 23.7 | 4.8 | 13.9 | 15.1 | 234.5 |

**In every measured second some gateway lacked at least half of its cores,** and one load machine lacked 2.3 of its 4. The gateways' loops stood still for 1.06 s in each second, all nine together, and the worst for 0.37. Routers were at most 57 ms behind,
and the door held writes for under 1% of that time. So this is the [slow gateway](slow-gateway.md) once more, and it shows that leaving one is not enough when several are slow by turns: 3,034 streams moved, and others waited 7 s.

**A regression is not ruled out.** Loading went at half the usual pace, held by the window on young subscribes, which narrows when any gateway reports late posts. One gateway lacked 1.8 cores then too, and 0.6.0 took 364 s beside such a one.
But the door has changed in just that place, and only both builds on the same machines could tell. That one slow gateway can narrow every gateway's window is itself a way for it to set the pace.

I did not run it again. Nothing had changed, so another run would only have drawn other hosts.
