/**
 * What matchers say to each other. One that lacks a copy takes a fresh snapshot, with its bodies,
 * from one that has it: {@link org.nearwatch.replica.Fetcher}. One that the plan has relieved of a
 * copy asks the holders whether it may let go: {@link org.nearwatch.replica.Handover}. {@link
 * org.nearwatch.matcher.transfer.TransferServer} answers them all.
 *
 * <p>Either side may die at any moment. A source keeps no record of a transfer, and a target has
 * nothing until its checkpoint is durable, so the only recovery is to ask again.
 */
@NullMarked
package org.nearwatch.matcher.transfer;

import org.jspecify.annotations.NullMarked;
