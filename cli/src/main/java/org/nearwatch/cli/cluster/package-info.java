/**
 * Commands that run nodes. {@link org.nearwatch.cli.cluster.NodeCommand} joins one role to the real
 * world; {@link org.nearwatch.cli.cluster.UpCommand} starts one such process for each node of a
 * machine.
 */
@NullMarked
package org.nearwatch.cli.cluster;

import org.jspecify.annotations.NullMarked;
