package org.nearwatch.delivery;

/** A copy's move from {@code previous} to {@code position}, the end of tick {@code tick}. */
record Step(long tick, long previous, long position) {}
