package dev.magpie.lab.csv;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Amount;
import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.ByteSink;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.LabelColumns;
import dev.magpie.protocol.Labels;
import dev.magpie.protocol.Layout;
import dev.magpie.protocol.OpenWindows;
import dev.magpie.protocol.ReplayText;
import dev.magpie.protocol.SavedBatch;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LabelFieldsTest {
  private static final String COLUMNS = "time_ms,source,merchant,region,latency_us,";
  private static final String ROW = "7,a,m,eu,9,";
  private static final Event BARE = new Event(7, "m", "eu", 9);
  private static final LabelColumns WANTED = LabelColumns.parse("card_network,v");
  private static final List<Event> AWKWARD =
      Stream.concat(
              Stream.of(BARE, BARE.describedBy(Labels.NONE, new Amount(Amount.LIMIT - 1, ""))),
              Stream.of("=1+2", "007", "'x", " a ", " ", "a,\"b\"\nc", "東京")
                  .map(text -> BARE.describedBy(Labels.of(Map.of("v", text)), new Amount(0, text))))
          .toList();

  private final List<String> warnings = new ArrayList<>();

  private List<Event> read(byte[] file) throws IOException {
    List<Event> events = new ArrayList<>();
    new EventCsv.Reader(new ByteArrayInputStream(file), warnings::add)
        .forEach(row -> events.add(row.event()));
    return events;
  }

  @Test
  void aReplayIsReadBackExactly() throws IOException {
    ReplayText csv = new ReplayText.Csv(Layout.of(10_000, 1, 1), 0, 0, WANTED);
    ByteSink text = new ByteSink(64).raw(csv.header(), 0, csv.header().length);
    Batch batch = Batch.of(new BatchId("a", "s", 0), AWKWARD);
    csv.linesOf(new SavedBatch(OpenWindows.ALL, batch)).writeTo(text, Integer.MAX_VALUE);

    assertThat(read(text.toBytes())).isEqualTo(AWKWARD);
    assertThat(warnings).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"402.0", "NA", "NULL", "\\N"})
  void aValueThatAProgramMayHaveMadeUpIsKeptAndToldOfOnce(String value) throws IOException {
    String rows = ROW + "ok\n" + ROW + value + "\n" + ROW + "500.0\n";

    assertThat(read((COLUMNS + "label.status\n" + rows).getBytes(UTF_8)).get(1).labels())
        .isEqualTo(Labels.of(Map.of("status", value)));
    assertThat(warnings)
        .singleElement()
        .asString()
        .startsWith("line 3: the label's value " + value);
  }

  @Test
  void aFileForSpreadsheetsMarksValuesAndUnitsAsText() throws IOException {
    ByteArrayOutputStream file = new ByteArrayOutputStream();
    try (var csv = EventCsv.Writer.forSpreadsheet(file, EventCsv.COLUMNS, WANTED, name -> name)) {
      AWKWARD.forEach(event -> csv.write("a", event));
    }

    assertThat(file.toString(UTF_8)).contains(",9,,'=1+2,0,'=1+2\n", ",9,,'007,0,'007\n");
    assertThat(read(file.toByteArray())).isEqualTo(AWKWARD);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "label.card_network,amount,unit\n" + ROW + "visa,12900,USD\n",
        "Unit,AMOUNT,Label.Card Network\n" + ROW + "USD,12900.0,visa\n",
        " label_card_network , amount , unit\r\n" + ROW + " visa , 12900 , USD\r\n"
      })
  void columnsAreFoundAsPeopleSaveThem(String file) throws IOException {
    assertThat(read((COLUMNS + file).getBytes(UTF_8)))
        .containsExactly(
            BARE.describedBy(Labels.of(Map.of("card_network", "visa")), new Amount(12900, "USD")));
    assertThat(warnings).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"129.00", "129.50", "\"12,900\"", "-1", "281474976710656", "$5", "1.29E+14"})
  void aBadAmountOrLabelIsToldOfAndCostsNoEvent(String amount) throws IOException {
    String file = COLUMNS + "amount,label.v,label.9\n" + ROW + amount + ",1,\n" + ROW + ",1,x\n";

    Event kept = BARE.describedBy(Labels.of(Map.of("v", "1")), null);
    assertThat(read(file.getBytes(UTF_8))).containsExactly(kept, kept);
    assertThat(warnings).hasSize(2).endsWith("2 labels and amounts are left out in all");
    assertThat(warnings.get(0)).startsWith("line 2: amount must be a whole number");
  }
}
