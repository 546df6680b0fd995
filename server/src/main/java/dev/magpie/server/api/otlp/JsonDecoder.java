package dev.magpie.server.api.otlp;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.json.JsonReadFeature;
import com.google.common.primitives.Doubles;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStreamReader;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.charset.CodingErrorAction;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** OTLP's JSON encoding: ids are hexadecimal, a number may be quoted, and null means absent. */
final class JsonDecoder implements Decoder {
  // Keys are the caller's to choose, so they stay out of tables that outlive the request.
  private static final JsonFactory FACTORY =
      JsonFactory.builder()
          .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
          .enable(JsonReadFeature.ALLOW_NON_NUMERIC_NUMBERS)
          .build();
  private static final byte[] BOM = "\uFEFF".getBytes(UTF_8);
  private static final int MAX_NUMBER_CHARS = 32;
  private static final BigDecimal TWO_TO_THE_63 = new BigDecimal(BigInteger.ONE.shiftLeft(63));
  private static final BigDecimal TWO_TO_THE_64 = new BigDecimal(BigInteger.ONE.shiftLeft(64));

  /** A fault costs far more than its few bytes, so a body must not be made of them. */
  private static final int MAX_FAULTS = 50_000;

  private final JsonParser json;
  private int faults;
  private @Nullable String fault;

  JsonDecoder(byte[] body) throws IOException {
    int start = Arrays.equals(Arrays.copyOf(body, BOM.length), BOM) ? BOM.length : 0;
    json =
        FACTORY.createParser(
            new InputStreamReader(
                new ByteArrayInputStream(body, start, body.length - start),
                UTF_8
                    .newDecoder()
                    .onMalformedInput(CodingErrorAction.REPLACE)
                    .replaceWith(String.valueOf(Character.MIN_LOW_SURROGATE))));
    json.nextToken();
  }

  @Override
  public boolean message(List<Field> wanted, Visitor visitor) throws IOException {
    if (!expect(JsonToken.START_OBJECT, "an object")) {
      return false;
    }
    boolean skippedFields = false;
    for (String key; (key = json.nextFieldName()) != null; ) {
      Field field = named(wanted, key);
      if (json.nextToken() == JsonToken.VALUE_NULL || field == null) {
        skippedFields |= field == null;
        skip();
      } else if (!field.isRepeated()) {
        visitor.visit(field);
      } else if (expect(JsonToken.START_ARRAY, "an array")) {
        while (json.nextToken() != JsonToken.END_ARRAY) {
          visitor.visit(field);
        }
      }
    }
    if (json.getParsingContext().inRoot() && json.nextToken() != null) {
      throw new IOException("there is more than one JSON value");
    }
    return skippedFields;
  }

  private static @Nullable Field named(List<Field> fields, String key) {
    for (Field field : fields) {
      if (field.jsonName.equals(key) || field.protoName.equals(key)) {
        return field;
      }
    }
    return null;
  }

  @Override
  public String text() throws IOException {
    return expect(JsonToken.VALUE_STRING, "a string") ? json.getText() : "";
  }

  /** An unsigned number of 2^63 or more comes out negative, as it does from protobuf. */
  @Override
  public long number() throws IOException {
    String digits = json.getText();
    try {
      if (digits != null && digits.length() <= MAX_NUMBER_CHARS) {
        BigDecimal number = new BigDecimal(digits);
        return number.compareTo(TWO_TO_THE_63) >= 0 && number.compareTo(TWO_TO_THE_64) < 0
            ? number.subtract(TWO_TO_THE_64).longValueExact()
            : number.longValueExact();
      }
    } catch (NumberFormatException | ArithmeticException notWhole) {
      // Noted below.
    }
    mustBe("a whole number of 64 bits");
    return 0;
  }

  @Override
  public double real() throws IOException {
    Double number = Doubles.tryParse(String.valueOf(json.getText()));
    if (number == null) {
      mustBe("a number");
      return 0;
    }
    return number;
  }

  @Override
  public long constant(List<String> names) throws IOException {
    int named = json.hasToken(JsonToken.VALUE_STRING) ? names.indexOf(json.getText()) : -1;
    return named >= 0 ? named : number();
  }

  /** An id only tells spans apart, so any text will do, such as the Base64 of protobuf's JSON. */
  @Override
  public byte[] id() throws IOException {
    String text = text();
    return text.length() % 2 == 0 && text.chars().allMatch(HexFormat::isHexDigit)
        ? HexFormat.of().parseHex(text)
        : text.getBytes(UTF_8);
  }

  @Override
  public void skip() throws IOException {
    json.skipChildren();
  }

  @Override
  public @Nullable String takeFault() {
    String taken = fault;
    fault = null;
    return taken;
  }

  private boolean expect(JsonToken token, String kind) throws IOException {
    boolean found = json.hasToken(token);
    if (!found) {
      mustBe(kind);
    }
    return found;
  }

  private void mustBe(String kind) throws IOException {
    skip();
    if (fault == null) {
      String path = json.getParsingContext().pathAsPointer().toString();
      fault = (path.isEmpty() ? "it" : path) + " must be " + kind;
    }
    if (++faults > MAX_FAULTS) {
      throw new IOException("over " + MAX_FAULTS + " values are malformed; " + fault);
    }
  }
}
