/**
 * Measures routing on the generated workload: a router's speed, ways of narrowing, and summaries
 * against broadcast. The routers, route clients and engines are the production classes, on
 * simulated links. Start with {@link org.nearwatch.lab.routing.RoutingBench}.
 */
@NullMarked
package org.nearwatch.lab.routing;

import org.jspecify.annotations.NullMarked;
