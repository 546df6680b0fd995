package dev.magpie.bridge;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.magpie.protocol.Event;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Refusal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class EventFormatTest {
  private static final String RECORD =
      "{\"time_ms\":5,\"to\":{\"id\":\"acct\"},\"region\":\"eu\",\"latency_us\":77,\"x\":[]}";

  private final EventFormat format = new EventFormat(Map.of("merchant", "/to/id"));

  @Test
  void readsFieldsWhereTheyLieAndIgnoresTheRest() {
    assertThat(format.read(RECORD.getBytes(ISO_8859_1))).isEqualTo(new Event(5, "acct", "eu", 77));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "labels":{"a":"b","n":1.50,"s":402.0},"amount":5,"unit":"USD" | {a=b, n=1.50, s=402} 5USD | 0
          "labels":{"net":"x"},"card":{"brand":"visa"}        | {net=visa} null    | 0
          "labels":null,"amount":null,"card":{"brand":null}   | {} null            | 0
          "labels":{"A":1,"b":[1],"c":1,"c":2,"d":4}          | {d=4} null         | 3
          "labels":["a"],"amount":12.5                        | {} null            | 2
          "card":{"brand":"a"},"card":{},"amount":1           | {} 1               | 1
          "amount":1,"amount":2                               | {} null            | 1
          "amount":1,"unit":840                               | {} null            | 1
          """)
  void readsLabelsAndAnAmountAndABadOneCostsNoEvent(String fields, String read, int faults) {
    List<Refusal> ignored = new ArrayList<>();
    Event event =
        new EventFormat(Map.of("merchant", "/to/id", "label.net", "/card/brand"))
            .read(RECORD.replace("\"x\":[]", fields).getBytes(ISO_8859_1), ignored::add);

    assertThat(event.labels() + " " + event.amount() + event.unit()).isEqualTo(read);
    assertThat(ignored).hasSize(faults);
  }

  @Test
  void readsThatARequestFailed() {
    String record = RECORD.replace("\"x\":[]", "\"failed\":true");
    Event event = format.read(record.getBytes(ISO_8859_1));
    assertThat(event.failed()).isTrue();
    assertThat(Json.read(Json.toBytes(event), Event.class)).isEqualTo(event);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          77     | 77.0                 | /latency_us
          77     | "77"                 | /latency_us
          77     | NaN                  | /latency_us
          77     | -1                   | latency_us must lie
          77     | 18446744073709551693 | /latency_us
          "acct" | 7                    | /to/id
          acct   | \\ud800              | merchant must be
          acct   | À¯                   | UTF-8
          "x"    | "region"             | not valid JSON
          "x":[] | "to":{"id":"acct"}   | not valid JSON
          "acct" | "acct","id":"b"      | not valid JSON
          "x":[] | "failed":"true"      | /failed
          []}    | []} {}               | not valid JSON
          """)
  void convertsNothing(String good, String bad, String reason) {
    assertThatThrownBy(() -> format.read(RECORD.replace(good, bad).getBytes(ISO_8859_1)))
        .isInstanceOf(Refusal.class)
        .hasMessageContaining(reason);
  }

  @ParameterizedTest
  @ValueSource(strings = {"1,\"x\":2", "{\"y\":1,\"y\":2}", "[{\"region\":1,\"region\":2}]"})
  void anIgnoredFieldMayRepeatAKey(String ignored) {
    assertThat(format.read(RECORD.replace("[]", ignored).getBytes(ISO_8859_1)))
        .isEqualTo(new Event(5, "acct", "eu", 77));
  }

  @Test
  void anIgnoredFieldMayHoldWhatAProducersLibraryWrites() {
    for (String ignored :
        List.of(
            "NaN",
            "{\"y\":[Infinity,-Infinity]}",
            "[".repeat(100_000) + "]".repeat(100_000),
            "9".repeat(500_000),
            "1e999999999999",
            "{\"" + "k".repeat(100_000) + "\":1}")) {
      assertThat(format.read(RECORD.replace("[]", ignored).getBytes(ISO_8859_1)))
          .isEqualTo(new Event(5, "acct", "eu", 77));
    }
  }

  @Test
  void aRecordThatEndsTooSoonIsNoEvent() {
    for (int length = 0; length < RECORD.length(); length++) {
      byte[] start = RECORD.substring(0, length).getBytes(ISO_8859_1);
      assertThatThrownBy(() -> format.read(start)).isInstanceOf(Refusal.class);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"\0\0\0\0\7", "\0\0\1\u00FF{", "\u00EF\u00BB\u00BF"})
  void theJsonMayFollowASchemaRegistrysPrefixOrAByteOrderMark(String prefix) {
    assertThat(format.read((prefix + RECORD).getBytes(ISO_8859_1)))
        .isEqualTo(new Event(5, "acct", "eu", 77));
  }

  @Test
  void avroIsSetAsideWithItsCause() {
    assertThatThrownBy(() -> format.read(new byte[] {0, 0, 0, 0, 7, 10, 8, 'a', 'c', 'c', 't'}))
        .hasMessageContaining("schema registry");
  }

  @Test
  void aPathThroughAnArrayIsUniqueOnlyInItsOwnElement() {
    EventFormat second = new EventFormat(Map.of("merchant", "/x/1/id"));
    String once = "{\"id\":\"a\"}";
    String twice = "{\"id\":\"b\",\"id\":\"c\"}";
    byte[] clear = RECORD.replace("[]", List.of(twice, once).toString()).getBytes(ISO_8859_1);
    byte[] unclear = RECORD.replace("[]", List.of(once, twice).toString()).getBytes(ISO_8859_1);
    assertThat(second.read(clear).merchant()).isEqualTo("a");
    assertThatThrownBy(() -> second.read(unclear)).isInstanceOf(Refusal.class);
  }

  @Test
  void aTombstoneIsNoEvent() {
    assertThatThrownBy(() -> format.read(null)).isInstanceOf(Refusal.class);
  }
}
