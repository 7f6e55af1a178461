/**
 * What matchers and store nodes share. Each holds copies that are a function of the feed, on a disk
 * that is marked as its cluster's. One that lacks a copy gets it through a {@link
 * org.nearwatch.replica.Fetcher}, from a {@link org.nearwatch.replica.Lender}. One that the plan
 * has relieved of a copy lets go only after a {@link org.nearwatch.replica.Handover}.
 */
@NullMarked
package org.nearwatch.replica;

import org.jspecify.annotations.NullMarked;
