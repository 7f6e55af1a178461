/**
 * Turns a checked run into its published figures: text, JSON, a timeline and charts.
 *
 * <p>{@link org.nearwatch.bench.figures.RunFigures} holds them; the other classes compute or render
 * it.
 */
@NullMarked
package org.nearwatch.bench.figures;

import org.jspecify.annotations.NullMarked;
