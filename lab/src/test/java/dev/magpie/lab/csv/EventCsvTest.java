package dev.magpie.lab.csv;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.magpie.lab.csv.EventCsv.Row;
import dev.magpie.protocol.Event;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class EventCsvTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "-5,s,m,r,7",
        "time_ms,source,merchant,region,latency_us\r\n-5,s,m,r,7\r\n\r\n",
        "\uFEFF\"time_ms\",source,merchant,region,latency_us\n-5,s,\"m\",r,7\n",
        "-5,s,m,r,7,12,-1\n",
        "note,region,merchant,source,latency_us,time_ms\nx,r,m,s,7,-5\n"
      })
  void readsEveryFormOfTheSameRow(String text) throws IOException {
    assertThat(read(text.getBytes(UTF_8)))
        .containsExactly(new Row("s", new Event(-5, "m", "r", 7)));
  }

  @Test
  void awkwardNamesSurviveWritingAndReading() throws IOException {
    List<Row> rows = new ArrayList<>();
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (EventCsv.Writer out = new EventCsv.Writer(bytes, EventCsv.REPLAY_COLUMNS)) {
      for (String name : List.of("a,b", "\"", "x\r\ny", "\r", " ", "#1", "\uFFFD", "é😀", "\0")) {
        Event event = new Event(1, name, name, (1L << 40) - 1);
        rows.add(new Row(name, event));
        out.write(name, event, 3, 0);
      }
    }
    assertThat(read(bytes.toByteArray())).isEqualTo(rows);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "1,s,m,r | expected 5 fields, found 4",
        "1,s,m,r,7,8 | expected 5 fields, found 6",
        "1,s,\"m,r,7 | expected 5 fields, found 3",
        "1,s,\"m\"x,r,7 | closing quote",
        "1.5,s,m,r,7 | time_ms must be a whole number",
        "1,s,m,r,-1 | latency_us",
        "1,s,m,r,1099511627776 | latency_us",
        "1,,m,r,7 | source",
        "1,s,caf\u00e9,r,7 | UTF-8",
        "1,s,m,\u00ed\u00a0\u0080,7 | UTF-8"
      })
  void blamesTheLineOfABadRow(String row, String reason) {
    String before = "1,s,\"two\nlines\",r,7\n\n" + "1,s,m,r,7\n".repeat(5000);
    byte[] file = (before + row + "\n1,s,m,r,7\n").getBytes(ISO_8859_1);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> read(file))
        .withMessageStartingWith("line 5004: ")
        .withMessageContaining(reason);
  }

  @Test
  void anEmptyFileHasNoRows() throws IOException {
    assertThat(read(new byte[0])).isEmpty();
  }

  private static List<Row> read(byte[] file) throws IOException {
    List<Row> rows = new ArrayList<>();
    try (EventCsv.Reader reader = new EventCsv.Reader(new ByteArrayInputStream(file))) {
      reader.forEach(rows::add);
    }
    return rows;
  }
}
