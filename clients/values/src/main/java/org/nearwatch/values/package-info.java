/**
 * How a row's values are read, by the importer and the Kafka sink alike. A value that could be read
 * in two ways is refused. Start with {@link org.nearwatch.values.AttributeColumns}.
 */
@NullMarked
package org.nearwatch.values;

import org.jspecify.annotations.NullMarked;
