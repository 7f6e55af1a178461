package org.nearwatch.matcher.disk;

/**
 * Why a checkpoint was not loaded.
 *
 * @param damaged its bytes were read, and are wrong. Otherwise a later try may succeed.
 */
public record LoadFailure(boolean damaged, String words) {}
