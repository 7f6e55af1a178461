package org.nearwatch.client;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonRawValue;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Some of one post's alerts. An alert is known by its search's id and the post's position.
 *
 * @param post as a match at no distance
 * @param previous the post that it replaced, if any
 */
public record PostAlerts(Match post, @Nullable Previous previous, List<Alert> alerts) {
  /** A post that has been replaced, with its attributes as JSON text. */
  public record Previous(
      long position,
      @JsonProperty("attributes") @JsonRawValue @JsonDeserialize(using = Match.Spelling.class)
          @Nullable String attributesJson) {
    /** A new tree, which is empty if it had none. */
    public JsonNode attributes() {
      return Json.orMissing(attributesJson == null ? "{}" : attributesJson);
    }
  }

  /**
   * The alert of one search, with its id, its owner and its data as JSON text.
   *
   * @param cause {@code new}, {@code entered}, {@code drop} or {@code unknown}
   */
  public record Alert(
      String id,
      String cause,
      @JsonProperty("distance_m") double distanceMeters,
      @Nullable String owner,
      @JsonProperty("data") @JsonRawValue @JsonDeserialize(using = Match.Spelling.class)
          @Nullable String dataJson) {
    /** The search's data as a new {@link Json#tree tree}. */
    public @Nullable JsonNode data() {
      return dataJson == null ? null : Json.orMissing(dataJson);
    }
  }
}
