package dev.magpie.lab.csv;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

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
import org.junitpioneer.jupiter.ExpectedToFail;

class EventCsvTest {
  private final List<String> warnings = new ArrayList<>();

  @ParameterizedTest
  @ValueSource(
      strings = {
        "-5,s,m,r,7",
        "time_ms,source,merchant,region,latency_us\r\n-5,s,m,r,7\r\n\r\n",
        "\uFEFF\"time_ms\",source,merchant,region,latency_us\n-5,s,\"m\",r,7\n",
        "-5,s,m,r,7,12,-1\n",
        "note,region,merchant,source,latency_us,time_ms\nx,r,m,s,7,-5\n",
        "-5;s;m;r;7,0\r",
        "-5.000e+00,s,m,r,0.7E1",
        "-5\ts\tm\tr\t7.0",
        " -5 | s |\u00A0m\t| \"r\" | 7 ",
        "-5,s,m,r,7,,,\n,,,,\n  \n",
        "Time (ms); SOURCE ;Merchant;Region;Latency (µs);;\n-5;s;m;r;7\n",
        "'time_ms','source','merchant','region','latency_us'\n-5,'s','m','r',7",
        "\nsep=;\n\"Monday, \"the\" 4th;;\n;;\ntime_ms;source;merchant;region;latency_us\n-5;s;m;r;7",
        "time_ms,source,merchant,region,latency_us\n\uFEFFsource,time_ms,merchant,region,latency_us\ns,-5,m,r,7",
        "time_ms,source,merchant,region,latency_us,note\n-5,s,m,r,7,\"a, b\nc, d, e, f, g, h\"",
        "1969-12-31T23:59:59.995Z,s,m,r,7",
        "1970-01-01 00:59:59.995+01,s,m,r,7",
        "1969-12-31 23:59:59.995 UTC,s,m,r,7"
      })
  void readsEveryFormOfTheSameRow(String text) throws IOException {
    assertThat(read(text.getBytes(UTF_8)))
        .containsExactly(new Row("s", new Event(-5, "m", "r", 7)));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "1,s,m,r,7,true\n2,s,m,r,7,false",
        "1,s,m,r,7,12,0,true\n2,s,m,r,7,12,0,false",
        "time_ms,source,merchant,region,latency_us,failed\n1,s,m,r,7,TRUE\n2,s,m,r,7,",
        "Failed;time_ms;source;merchant;region;latency_us\n1;1;s;m;r;7\n0;2;s;m;r;7"
      })
  void readsWhetherAnEventFailed(String text) throws IOException {
    assertThat(read(text.getBytes(UTF_8)))
        .map(row -> row.event().failed())
        .containsExactly(true, false);
  }

  @Test
  void refusesAnUnclearValueOfFailed() {
    String text = "time_ms,source,merchant,region,latency_us,failed\n1,s,m,r,7,503";
    assertThatThrownBy(() -> read(text.getBytes(UTF_8)))
        .hasMessageContaining("failed must be true or false, not '503'");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void awkwardNamesSurviveWritingAndReading(boolean spreadsheet) throws IOException {
    List<Row> rows = new ArrayList<>();
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (EventCsv.Writer out =
        spreadsheet
            ? EventCsv.Writer.forSpreadsheet(bytes, EventCsv.REPLAY_COLUMNS, null, name -> name)
            : new EventCsv.Writer(bytes, EventCsv.REPLAY_COLUMNS)) {
      for (String name :
          List.of(
              "a,b",
              "\"",
              "x\r\ny",
              "\r",
              " ",
              "#1",
              "\uFFFD",
              "é😀",
              "\0",
              " a",
              "a\u00A0",
              "\t",
              "'a'",
              "=1+2",
              "\uD83D\uDC00",
              "x\n1,s,m,r,7,3,0\n")) {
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
        "1,s,\"m,r,7 | a quote is not closed",
        "1,s,\"m\"x,r,7 | closing quote",
        "1,s,\"the \\\"m\\\"\",r,7 | In Spark, set the option escape",
        "1,s,\"12\\\", large\",r,7 | In Spark, set the option escape",
        "1.5,s,m,r,7 | time_ms must be a whole number",
        "1,s,m,r,8.000 | thousands separators",
        "1.799E+12,s,m,r,7 | spreadsheet",
        "2027-01-03 18:13:20,s,m,r,7 | time zone",
        "03/01/2027 18:13,s,m,r,7 | 2027-01-08T09:30:00Z",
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

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      value = {
        "HEADER,note/1,s,m,r,7,\"slow/2,s,m,r,7,ok/ | line 2: a quote is not closed",
        "Title/HEADER,note/1,s,m,r,7,\"slow/2,s,m,r,7,ok/3,s,m,r,7,5\"/ | line 3: a quote is not closed",
        "Title//time_ms;host;merchant;region;latency_ms/1;s;m;r;7 | line 3: the header lacks source and latency_us",
        "time_ms,source,merchant,region,latency_ms/1,s,m,r,7/HEADER/2,s,m,r,7 | line 1: the header lacks latency_us",
        "ts,host,shop,zone,took,status/1,s,m,r,7,200/HEADER/2,s,m,r,7 | line 2: this is no event",
        "time_ms,merchant,region,latency_us/1,m,r,7/HEADER/2,s,m,r,7 | line 1: the header lacks source",
        "1,s,m,r,7.5/HEADER/2,s,m,r,7 | line 1: this is no event",
        "1799000000100,api-1/HEADER/2,s,m,r,7 | line 1: this is no event",
        "17990000/HEADER/2,s,m,r,7 | line 1: this is no event",
        "Title/eu,8265/HEADER/2,s,m,r,7 | line 2: this is no event",
        "2027-01-08T09:30:00Z;api-1/HEADER/2,s,m,r,7 | line 1: this is no event",
        "HEADER/1,s,\"Acme,r,7/2,s,Pipe 5\",r,7/ | line 2: a quote is not closed",
        "HEADER/1,\"s,m,r,7/2,s,m,r,7/3,s\",m,r,7/ | line 2: a quote is not closed",
        "note,HEADER/\"a,1,s,m,r,7/b\",2,s,m,r,7/ | line 2: a quote is not closed",
        "merchant,time_ms,source,region,latency_us/\"a,1,s,r,7/b\",2,s,r,7 | line 2: a quote is not closed",
        "HEADER,Region/1,s,m,r,7,q | line 1: the header has the column region twice",
        "time_ms,source,region,latency_us,merchant,note/1,s,r,7,Acme, Inc, | line 2: expected 6 fields, found 7",
        "1,s,m,r,1,234,567 | line 1: latency_us must be a whole number within range, not '1,234,567'",
        "1,s,m,r,7,true/2,s,m,r,1,234,true | line 2: latency_us must be a whole number within range, not '1,234'",
        "1,s,m,r,12,345,678,false | line 1: latency_us must be",
        "1,s,m,r,7,GET,true | line 1: expected 5 fields, found 7",
        "HEADER/202701080930,s,m,r,7 | line 2: time_ms '202701080930' looks like a date",
        "HEADER/20270108093000123,s,m,r,7 | line 2: time_ms '20270108093000123' looks like a date",
        "1;s;m;r/2;s;m;r;7 | line 1: expected 5 fields, found 4",
        "HEADER/1,s,m,r,7/Total,,,,7 | line 3: time_ms must be"
      })
  void refusesWhatCouldBeMisreadAndNamesTheCause(String lines, String cause) {
    String text = lines.replace("HEADER", String.join(",", EventCsv.COLUMNS)).replace('/', '\n');
    assertThatIllegalArgumentException()
        .isThrownBy(() -> read(text.getBytes(UTF_8)))
        .withMessageStartingWith(cause);
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTF-16", "UTF-16LE", "UTF-32"})
  void anotherEncodingIsNamedAsTheCause(String encoding) {
    assertThatIllegalArgumentException()
        .isThrownBy(
            () -> read((String.join(",", EventCsv.COLUMNS) + "\n1,s,m,r,7\n").getBytes(encoding)))
        .withMessageContaining("save it again as UTF-8");
  }

  @ParameterizedTest
  @CsvSource({"1799000000, seconds", "1799000000000000, microseconds"})
  void timesInAnotherUnitGetOneWarning(String time, String unit) throws IOException {
    assertThat(read(("1799000000000,s,m,r,7\n" + (time + ",s,m,r,7\n").repeat(2)).getBytes(UTF_8)))
        .hasSize(3);
    assertThat(warnings).singleElement().asString().startsWith("line 2: ").contains("like " + unit);
  }

  @Test
  void anIgnoredFirstColumnMayHoldALineBreak() throws IOException {
    String text = "message,time_ms,source,merchant,region,latency_us\n\"a\nb\",-5,s,m,r,7\n";
    assertThat(read(text.getBytes(UTF_8)))
        .containsExactly(new Row("s", new Event(-5, "m", "r", 7)));
  }

  @Test
  void aLatencyWithBareCommasIsNotCutInSilence() throws IOException {
    assertNotMisreadInSilence(
        "1799000000000,s,m,r,1,234,567", new Event(1_799_000_000_000L, "m", "r", 1_234_567));
  }

  @Test
  void aDateOfDigitsIsNotTakenForMillisecondsInSilence() throws IOException {
    assertNotMisreadInSilence("20270108093000,s,m,r,7", new Event(1_799_400_600_000L, "m", "r", 7));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "46395,s,m,r,7/ | line 1: time_ms 46395 is read as milliseconds, which gives 1970-01-01",
        "HEADER/20270108,s,m,r,7/NOW,s,m,r,7/ | line 2: time_ms 20270108 is read as milliseconds",
        "HEADER/NOW,s,m,r,7/1799000000,s,m,r,7/NOW,s,m,r,7/ | line 3: time_ms 1799000000 looks like seconds",
        "HEADER,is_failed/NOW,s,m,r,7,1/ | line 1: the column 'is_failed' is ignored",
        "HEADER,status/NOW,s,m,r,7,500/ | line 1: the column 'status' is ignored",
        "path,HEADER,success/p,NOW,s,m,r,7,false/ | line 1: the columns 'path', 'success' are ignored",
        "HEADER/NOW,s,m,r,8265/NOW,s,m,r,82 | line 3: the file ends without a line end"
      })
  void whatMayMeanSomethingElseGetsAWarning(String lines, String warning) throws IOException {
    byte[] file =
        lines
            .replace("HEADER", String.join(",", EventCsv.COLUMNS))
            .replace("NOW", "1799000000000")
            .replace('/', '\n')
            .getBytes(UTF_8);
    read(file);
    try (var reader = new EventCsv.Reader(new ByteArrayInputStream(file), warnings::add)) {
      reader.readAll(row -> {});
    }

    assertThat(warnings).hasSize(2).allMatch(given -> given.startsWith(warning));
  }

  @ParameterizedTest
  @ValueSource(strings = {"2016-12-31T23:59:60Z", "2016-12-31T23:59:59.9990000001Z"})
  void readsALeapSecondAndManyDecimals(String time) throws IOException {
    assertThat(read((time + ",s,m,r,7").getBytes(UTF_8)))
        .containsExactly(new Row("s", new Event(1_483_228_799_999L, "m", "r", 7)));
  }

  /** As R and pandas write them, and as files without headers are joined. */
  @Test
  void readsExactNumbersInOtherSpellings() throws IOException {
    String text =
        """
        1799000000123,s,m,r,100000,true
        \uFEFF1799000000123.000,s,m,r,1e+05,true
        time_ms,source,merchant,region,latency_us,failed
        1799000000123,s,m,r,1e5,1.0
        """;
    assertThat(read(text.getBytes(UTF_8)))
        .hasSize(3)
        .containsOnly(new Row("s", new Event(1_799_000_000_123L, "m", "r", 100_000, true)));
    assertThat(warnings).isEmpty();
  }

  @Test
  @ExpectedToFail(
      value = "A number that printf has rounded looks the same",
      withExceptions = {IllegalArgumentException.class, IOException.class})
  void readsARoundNumberOfTwoDigitsAsRWritesIt() throws IOException {
    assertThat(read("1799000000123,s,m,r,1.5e+07\n".getBytes(UTF_8)))
        .containsExactly(new Row("s", new Event(1_799_000_000_123L, "m", "r", 15_000_000)));
  }

  private void assertNotMisreadInSilence(String line, Event meant) throws IOException {
    try {
      List<Row> rows = read(line.getBytes(UTF_8));
      if (warnings.isEmpty()) {
        assertThat(rows).containsExactly(new Row("s", meant));
      }
    } catch (IllegalArgumentException refused) {
      assertThat(refused).hasMessageContaining("line 1");
    }
  }

  @Test
  void aFileForSpreadsheetsMarksEveryNameAsText() throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (var out = EventCsv.Writer.forSpreadsheet(bytes, EventCsv.COLUMNS, null, name -> name)) {
      out.write("007", new Event(1, "=1+2", "MARCH1", 7));
    }
    assertThat(bytes.toString(UTF_8))
        .isEqualTo("\uFEFFtime_ms,'source,'merchant,'region,latency_us\n1,'007,'=1+2,'MARCH1,7\n");
  }

  @Test
  void anEmptyFileHasNoRows() throws IOException {
    assertThat(read(new byte[0])).isEmpty();
  }

  private List<Row> read(byte[] file) throws IOException {
    List<Row> rows = new ArrayList<>();
    try (EventCsv.Reader reader =
        new EventCsv.Reader(new ByteArrayInputStream(file), warnings::add)) {
      reader.forEach(rows::add);
    }
    return rows;
  }
}
