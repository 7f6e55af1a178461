/**
 * Decides when copies are checkpointed and when bodies are compacted. Start with {@link
 * org.nearwatch.matcher.saving.Checkpointer}. The files themselves are in {@code disk}.
 */
@NullMarked
package org.nearwatch.matcher.saving;

import org.jspecify.annotations.NullMarked;
