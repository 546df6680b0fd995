package dev.magpie.server.otlp;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.math.BigDecimal;
import java.nio.charset.CodingErrorAction;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** OTLP's JSON encoding: ids are hexadecimal, a number may be quoted, and null means absent. */
final class JsonDecoder implements Decoder {
  // Keys are the caller's to choose, so they stay out of tables that outlive the request.
  private static final JsonFactory FACTORY =
      JsonFactory.builder().disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES).build();
  private static final int MAX_NUMBER_CHARS = 32;

  private final JsonParser json;

  JsonDecoder(byte[] body) throws IOException {
    json =
        FACTORY.createParser(
            new InputStreamReader(
                new ByteArrayInputStream(body),
                UTF_8
                    .newDecoder()
                    .onMalformedInput(CodingErrorAction.REPLACE)
                    .replaceWith(String.valueOf(Character.MIN_LOW_SURROGATE))));
    json.nextToken();
  }

  @Override
  public void message(List<Field> wanted, Visitor visitor) throws IOException {
    expect(JsonToken.START_OBJECT, "an object");
    for (String key; (key = json.nextFieldName()) != null; ) {
      Field field = named(wanted, key);
      if (json.nextToken() == JsonToken.VALUE_NULL || field == null) {
        json.skipChildren();
      } else if (field.isRepeated()) {
        expect(JsonToken.START_ARRAY, "an array");
        while (json.nextToken() != JsonToken.END_ARRAY) {
          visitor.visit(field);
        }
      } else {
        visitor.visit(field);
      }
    }
    if (json.getParsingContext().inRoot() && json.nextToken() != null) {
      throw new IOException("there is more than one JSON value");
    }
  }

  private static @Nullable Field named(List<Field> fields, String key) {
    for (Field field : fields) {
      if (field.jsonName.equals(key)) {
        return field;
      }
    }
    return null;
  }

  @Override
  public String text() throws IOException {
    expect(JsonToken.VALUE_STRING, "a string");
    return json.getText();
  }

  @Override
  public long number() throws IOException {
    String digits = json.getText();
    try {
      if (digits.length() <= MAX_NUMBER_CHARS) {
        return new BigDecimal(digits).longValueExact();
      }
    } catch (NumberFormatException | ArithmeticException e) {
      throw mustBe("a whole number of 64 bits");
    }
    throw mustBe("a shorter number");
  }

  @Override
  public byte[] id() throws IOException {
    try {
      return HexFormat.of().parseHex(text());
    } catch (IllegalArgumentException e) {
      throw mustBe("hexadecimal");
    }
  }

  private void expect(JsonToken token, String kind) throws IOException {
    if (!json.hasToken(token)) {
      throw mustBe(kind);
    }
  }

  private IOException mustBe(String kind) {
    String path = json.getParsingContext().pathAsPointer().toString();
    return new IOException((path.isEmpty() ? "it" : path) + " must be " + kind);
  }
}
