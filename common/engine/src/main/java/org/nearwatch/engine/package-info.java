/**
 * Keeps the exact results of one group of subscriptions. Start with {@link
 * org.nearwatch.engine.Engine}.
 *
 * <p>{@code Subscriptions} holds one block of bytes for each subscription, with its {@code
 * ResultSlots}. {@code TermIndex} lists, for each term, a ball round each subscription's circle.
 * {@code Push} takes posts through that index, and hands a word that a crowd wants to {@code Pull}.
 * The index only filters, and rounds outward; {@code Judge} alone decides what enters a result, on
 * doubles and on bytes.
 */
@NullMarked
package org.nearwatch.engine;

import org.jspecify.annotations.NullMarked;
