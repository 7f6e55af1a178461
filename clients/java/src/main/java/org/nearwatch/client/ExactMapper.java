package org.nearwatch.client;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.io.NumberOutput;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.util.TokenBuffer;
import java.io.IOException;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/**
 * Gives a float in a tree its own digits. For trees with exact numbers Jackson first widens it to a
 * double, which makes 49.9900016784668 of 49.99.
 */
final class ExactMapper extends ObjectMapper {
  ExactMapper(JsonFactory factory) {
    super(factory);
  }

  private ExactMapper(ExactMapper original) {
    super(original);
  }

  @Override
  public ObjectMapper copy() {
    return new ExactMapper(this);
  }

  @Override
  @SuppressWarnings("TypeParameterUnusedInFormals") // The signature is Jackson's.
  public <T extends JsonNode> T valueToTree(@Nullable Object value) {
    try (TokenBuffer tokens =
        new TokenBuffer(this, false) {
          @Override
          public void writeNumber(float number) throws IOException {
            if (Float.isFinite(number)) {
              // Java 17's own Float.toString does not always give the fewest digits.
              writeNumber(new BigDecimal(NumberOutput.toString(number, true)));
            } else {
              super.writeNumber(number);
            }
          }
        }) {
      writeValue(tokens, value);
      return readTree(tokens.asParser());
    } catch (IOException e) {
      throw new IllegalArgumentException(e.getMessage(), e);
    }
  }
}
