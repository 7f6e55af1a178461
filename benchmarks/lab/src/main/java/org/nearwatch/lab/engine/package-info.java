/**
 * The engine on one core, beside its rivals. Start with {@link
 * org.nearwatch.lab.engine.EngineBench}. Every trial checks its results against the brute force in
 * {@code SampleAudit}, and fails rather than report the speed of a wrong answer.
 */
@NullMarked
package org.nearwatch.lab.engine;

import org.jspecify.annotations.NullMarked;
