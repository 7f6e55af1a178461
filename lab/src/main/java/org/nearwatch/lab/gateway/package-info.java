/**
 * Times the stages of a gateway on one core. See {@link org.nearwatch.lab.gateway.GatewayBench}.
 */
@NullMarked
package org.nearwatch.lab.gateway;

import org.jspecify.annotations.NullMarked;
