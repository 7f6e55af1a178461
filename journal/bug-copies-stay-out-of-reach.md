# Copies stayed on a matcher that no gateway could reach

**Found by** a model, while it made [such a matcher show in `problems`](health-unanswered-calls.md).

**How it showed.** Behind a firewall, a matcher went on matching and reporting. Its groups had one copy that could be read, and lost their results with that one's machine.

**Cause.** The planner judged a matcher only by the calls that it makes.

**Fix.** A matcher that most gateways have called in vain for 20 s is treated as draining, until they reach it again. So the rules of a drain guard its data: no copy goes before a full set of others is on disk, and none that a zone needs.

One failed path does not say which end is at fault. These rules were weighed by reading.

| Rule | Verdict |
|---|---|
| Any gateway's word is enough | One gateway with a bad route would empty sound matchers |
| Most gateways' word | With one gateway, or a firewall around all of them, every matcher would be shunned, and a dead matcher's copies would have nowhere to go |
| **Most of those gateways that reach most matchers** | Chosen. It also gives the matcher back once half of the others are down, when a copy on its disk is better than none |

The 20 s are the planner's patience for a node that is starting, since a matcher that returns counts as out of reach until each gateway has said otherwise.

**Tests.** `UnreachedMatcherTest` and `RepairTest.aMatcherThatMostGatewaysCannotReachIsEmptiedUntilTheyCan`, which both failed first. `gatewaysThatReachFewMatchersHoldUpNoRepair` guards against the second rule.

**Cost.** The moves of a drain, and those back. The planner looks over the roster once more in each round.
