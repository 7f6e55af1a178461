/**
 * A Kafka Connect sink: a record's key is a post's id, a value puts it, and a tombstone withdraws
 * it. Start with {@link org.nearwatch.kafka.NearwatchSinkTask}.
 */
@NullMarked
package org.nearwatch.kafka;

import org.jspecify.annotations.NullMarked;
