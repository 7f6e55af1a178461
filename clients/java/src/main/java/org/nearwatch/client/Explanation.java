package org.nearwatch.client;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Why a live post is or is not a match for a subscription, as of a position.
 *
 * @param failed the subscription's fields that the post fails, such as {@code where.price}
 * @param rank its place in the result, from 0; null if it is no match, or nearer ones keep it out
 */
public record Explanation(
    long position,
    boolean matches,
    List<String> failed,
    @JsonProperty("distance_m") double distanceMeters,
    @Nullable Integer rank) {}
