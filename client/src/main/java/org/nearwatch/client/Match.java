package org.nearwatch.client;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A post in a result. */
public record Match(
    String id,
    long position,
    double lat,
    double lon,
    @JsonProperty("distance_m") double distanceMeters,
    @Nullable String text,
    List<String> keywords,
    @Nullable JsonNode data) {}
