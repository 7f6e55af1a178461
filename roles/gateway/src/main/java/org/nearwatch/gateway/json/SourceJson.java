package org.nearwatch.gateway.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.util.List;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.nearwatch.feed.SourceClaim;
import org.nearwatch.feed.SourceId;
import org.nearwatch.feed.Write;
import org.nearwatch.feed.WriteFence;
import org.nearwatch.gateway.Problem;

/** Sources, fences and claims as callers write them. */
public final class SourceJson {
  private static final String NAME_RULE =
      "1 to 128 of A-Z, a-z, 0-9, '.', '_', ':' and '-', beginning with a letter or digit";
  private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._:-]{0,127}");
  private static final Pattern FENCE = Pattern.compile("(" + NAME + ")@([0-9]{1,16})");

  private SourceJson() {}

  public static SourceId source(String name) {
    if (!NAME.matcher(name).matches()) {
      throw Problem.invalid("a source's name", NAME_RULE, Problem.quote(name));
    }
    return SourceId.named(name);
  }

  /** Reads {@code NAME@POSITION}, the value of a header or a field. */
  public static WriteFence fence(String field, String text) {
    Matcher parts = FENCE.matcher(text);
    if (!parts.matches()) {
      throw Problem.invalid(
          field, "SOURCE@POSITION, where SOURCE is " + NAME_RULE, Problem.quote(text));
    }
    return new WriteFence(SourceId.named(parts.group(1)), Long.parseLong(parts.group(2)));
  }

  /** Reads the body of a claim, which may be empty. */
  public static Write claim(SourceId source, byte[] body, int length) {
    var fields = new ClaimFields();
    if (length > 0) {
      ObjectReader.read(body, 0, length, List.of("key", "since", "age_ms", "began_by_ms"), fields);
    }
    // A job that repeats its claim is older by then, and has seen more.
    byte[] content = new SourceClaim(source, OptionalLong.empty()).toRecord();
    return new Write(
        new SourceClaim(source, fields.since, fields.ageMillis, fields.beganByMillis).toRecord(),
        fields.key,
        content,
        content);
  }

  /** An answer about a source, with {@code more} members. */
  public static byte[] answer(String name, long epoch, String more) {
    JsonOut out = new JsonOut().raw("{\"source\":").string(name);
    return out.raw(",\"epoch\":").number(epoch).raw(more).raw("}\n").toBytes();
  }

  private static final class ClaimFields implements ObjectReader.FieldHandler {
    private byte @Nullable [] key;
    private OptionalLong since = OptionalLong.empty();
    private long ageMillis;
    private long beganByMillis;

    @Override
    public void field(String name, ObjectReader value) throws IOException {
      if (value.isNull()) {
        return;
      } else if (name.equals("key")) {
        key = JsonOut.escape(value.name()).getBytes(UTF_8);
      } else if (name.equals("age_ms")) {
        ageMillis = value.wholeNumber(0, SourceClaim.MOST_AGE_MILLIS);
      } else if (name.equals("began_by_ms")) {
        beganByMillis = value.wholeNumber(0, Limits.POSITION);
      } else {
        since = OptionalLong.of(value.wholeNumber(0, Limits.POSITION));
      }
    }
  }
}
