/**
 * What one copy of a shard holds. Read {@link org.nearwatch.store.index.Contents} first.
 *
 * <p>New records go into a tail on the heap. A {@link org.nearwatch.store.index.Rewrite} turns
 * tails, or neighbouring segments, into one segment: a file that never changes, with the records in
 * the order of a space-filling curve, a tree of boxes over them, and the postings of their words. A
 * removal only changes a byte on the heap. Nothing here has a thread or a clock, and every byte
 * that is read from a disk has passed a checksum.
 */
@NullMarked
package org.nearwatch.store.index;

import org.jspecify.annotations.NullMarked;
