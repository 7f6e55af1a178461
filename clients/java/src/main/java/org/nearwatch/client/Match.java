package org.nearwatch.client;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonRawValue;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationContext;
import com.fasterxml.jackson.databind.JsonDeserializer;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.annotation.JsonDeserialize;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A post in a result.
 *
 * @param dataJson the post's data as JSON text, with its numbers and keys as they were given
 * @param attributesJson its attributes, likewise
 * @param expiresAt its RFC 3339 time, as it was given
 * @param cause only in a {@link Change}: {@code new}, {@code edited} or {@code moved_up}
 * @param renewedPosition only of a post that was read by its id: where an equal put last renewed it
 */
public record Match(
    String id,
    long position,
    double lat,
    double lon,
    @JsonProperty("distance_m") double distanceMeters,
    @Nullable String text,
    List<String> keywords,
    @JsonProperty("data") @JsonRawValue @JsonDeserialize(using = Spelling.class)
        @Nullable String dataJson,
    @JsonProperty("attributes") @JsonRawValue @JsonDeserialize(using = Spelling.class)
        @Nullable String attributesJson,
    @JsonProperty("expires_at") @Nullable String expiresAt,
    @Nullable String cause,
    @JsonProperty("renewed_position") @Nullable Long renewedPosition) {

  public Match(
      String id,
      long position,
      double lat,
      double lon,
      double distanceMeters,
      @Nullable String text,
      List<String> keywords,
      @Nullable String dataJson,
      @Nullable String attributesJson,
      @Nullable String expiresAt,
      @Nullable String cause) {
    this(
        id,
        position,
        lat,
        lon,
        distanceMeters,
        text,
        keywords,
        dataJson,
        attributesJson,
        expiresAt,
        cause,
        null);
  }

  public Match(
      String id,
      long position,
      double lat,
      double lon,
      double distanceMeters,
      @Nullable String text,
      List<String> keywords,
      @Nullable String dataJson) {
    this(id, position, lat, lon, distanceMeters, text, keywords, dataJson, null, null, null);
  }

  /** The post's attributes as a new tree, which is empty if it has none. */
  public JsonNode attributes() {
    return Json.orMissing(attributesJson == null ? "{}" : attributesJson);
  }

  /**
   * The post's data as a new {@link Json#tree tree}, in which the last of a repeated key counts.
   */
  public @Nullable JsonNode data() {
    return dataJson == null ? null : Json.orMissing(dataJson);
  }

  /** Takes any JSON as text. A post whose data is null differs from one that has none. */
  static final class Spelling extends JsonDeserializer<String> {
    @Override
    public String deserialize(JsonParser parser, DeserializationContext context)
        throws IOException {
      return Json.spell(parser);
    }

    @Override
    public String getNullValue(DeserializationContext context) {
      return "null";
    }

    @Override
    public @Nullable Object getAbsentValue(DeserializationContext context) {
      return null;
    }
  }
}
