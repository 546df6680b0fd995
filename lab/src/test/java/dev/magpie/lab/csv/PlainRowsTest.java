package dev.magpie.lab.csv;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Event;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PlainRowsTest {
  private static final List<String> PIECES =
      List.of(
          "",
          " ",
          "\t",
          "\"",
          "\"\"",
          "'",
          ",",
          ";",
          "\r",
          "\n",
          "\r\n",
          "-",
          ".0",
          "9999999",
          "\u00C2\u00A0",
          "x".repeat(125),
          "\ntime_ms,merchant,source,region,latency_us\n");

  @Test
  void plainRowsNeedNoGeneralParserHoweverManyBuffersTheyFill() throws IOException {
    byte[] file = "1799000000123,api-1,\"Zürich\",eu,8265\r\n".repeat(30_000).getBytes(UTF_8);
    PlainRows rows =
        new PlainRows(
            new ByteArrayInputStream(file), Dialect.ALL.get(0), FieldPositions.WITHOUT_HEADER);
    while (rows.next(new RowBytes())) {}

    assertThat(rows.lines()).isEqualTo(29_999);
    assertThat(outcomeOf(file, true)).hasSize(30_000).isEqualTo(outcomeOf(file, false));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "#1799000000123,api-1,Zürich,eu,8265\n",
        "\uFEFFTitle\r\n\r\nnote;region;failed;time_ms;merchant;source;latency_us\r\n#"
            + "\"x y\";\"eu\";true;17990000001;m;\"a\";0\r\n;us;false;5;n;b;1099511627775\r\n"
      })
  @SuppressWarnings("StringConcatToTextBlock") // Its line ends are the point.
  void aDamagedFileGivesTheRowsWarningsAndErrorOfTheGeneralParser(String form) throws IOException {
    String head = form.substring(0, form.indexOf('#'));
    String text = head + form.substring(head.length() + 1).repeat(4);
    Random random = new Random(1);
    for (int i = 0; i < 1200; i++) {
      StringBuilder file = new StringBuilder(new String(text.getBytes(UTF_8), ISO_8859_1));
      int at = random.nextInt(file.length());
      file.replace(
          at,
          at + random.nextInt(3),
          random.nextInt(4) > 0
              ? PIECES.get(random.nextInt(PIECES.size()))
              : String.valueOf((char) random.nextInt(256)));
      byte[] bytes = file.toString().getBytes(ISO_8859_1);

      assertThat(outcomeOf(bytes, true)).as("%s", file).isEqualTo(outcomeOf(bytes, false));
    }
  }

  private static List<Object> outcomeOf(byte[] file, boolean asBytes) throws IOException {
    List<Object> outcome = new ArrayList<>();
    try (EventCsv.Reader reader =
        new EventCsv.Reader(new ByteArrayInputStream(file), outcome::add)) {
      if (asBytes) {
        reader.readAll(row -> outcome.add(decoded(row)));
      } else {
        reader.forEach(outcome::add);
      }
    } catch (IllegalArgumentException refused) {
      outcome.add(String.valueOf(refused.getMessage()));
    }
    return outcome;
  }

  private static EventCsv.Row decoded(RowBytes row) {
    return new EventCsv.Row(
        textOf(row.source),
        new Event(row.timeMs, textOf(row.merchant), textOf(row.region), row.latencyUs, row.failed));
  }

  private static String textOf(RowBytes.Name name) {
    return new String(name.bytes, name.offset, name.length, UTF_8);
  }
}
