package dev.magpie.server.api.routes;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.BatchId;
import dev.magpie.protocol.Event;
import dev.magpie.protocol.Refusal;
import dev.magpie.protocol.json.BatchJson;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BatchJsonTest {
  static final String VALID =
      """
      {"source":"a","session":"s","sequence":4,"events":[\
      {"time_ms":1,"merchant":"m","region":"r","latency_us":2},\
      {"time_ms":55,"merchant":"M","region":"R","latency_us":77}]}""";

  @Test
  void keysComeInAnyOrderAndUnknownOnesAreIgnored() {
    String json =
        """
        {"events": [{"latency_us": 1099511627775, "trace": {"merchant": [1.5, null]},
                     "region": "é", "merchant": "\\ud83d\\udc26\\u0000", "time_ms": -9}],
         "sequence": 9007199254740993, "v": 2, "session": "s", "source": "a"}
        """;
    Batch batch = BatchJson.parse(json.getBytes(UTF_8));
    assertThat(batch.id()).isEqualTo(new BatchId("a", "s", (1L << 53) + 1));
    assertThat(batch.events()).containsExactly(new Event(-9, "🐦\0", "é", (1L << 40) - 1));
  }

  @Test
  void anUnknownFieldIsIgnoredHoweverDeepItIs() {
    String json = VALID.replace("77", "77,\"x\":" + "[".repeat(70) + "]".repeat(70));
    assertThat(BatchJson.parse(json.getBytes(UTF_8)).events()).hasSize(2);
  }

  @Test
  void anUnknownFieldMayHoldAnyValidJsonButNothingElse() {
    String key = "\"" + "k\\n".repeat(100_000) + "\"";
    for (String value :
        List.of(
            "{" + key + ": 1}", "-1." + "5".repeat(5000) + "e+3", "[{}, [ ], null, \"]\\\"ü\"]")) {
      for (int depth : List.of(0, 5, 100_000)) {
        assertThat(BatchJson.parse(withUnknown(value, depth)).events()).hasSize(2);
      }
    }
    for (String value :
        List.of(
            "[1,]",
            "{\"a\"}",
            "{\"a\":1,}",
            "[}",
            "01",
            "1.",
            "tru",
            "\"\\x\"",
            "\"\t\"",
            "1 2",
            "[",
            "{1:2}")) {
      assertThatThrownBy(() -> BatchJson.parse(withUnknown(value, 100)))
          .as(value)
          .hasMessageContaining("not valid JSON");
    }
  }

  private static byte[] withUnknown(String value, int depth) {
    String nested = "[{\"a\":".repeat(depth) + value + "}]".repeat(depth);
    return VALID.replace("77", "77,\"x\":" + nested).getBytes(UTF_8);
  }

  @Test
  void aBatchMayHaveAWatermarkAndNoEvents() {
    String json =
        """
        {"source": "a", "session": "s", "sequence": 0, "watermark_ms": 7000, "events": []}
        """;
    assertThat(BatchJson.parse(json.getBytes(UTF_8)).retryInfo().watermarkMs()).isEqualTo(7000);
  }

  // Latin-1 turns each character of a case into one byte, so cases can hold bad UTF-8.
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          77               | -1                    | events[1].latency_us
          77               | 1099511627776         | events[1].latency_us
          77               | 7.0                   | events[1].latency_us
          77               | 7e1                   | events[1].latency_us
          77               | "77"                  | events[1].latency_us
          77               | null                  | events[1].latency_us
          77               | [77]                  | events[1].latency_us
          77               | 077                   | events[1].latency_us
          77               | 18446744073709551617  | events[1].latency_us
          77               | 77,"latency_us":77    | events[1].latency_us
          55               | 9007199254740992      | events[1].time_ms
          "time_ms":55,    | ''                    | events[1].time_ms
          "M"              | ""                    | events[1].merchant
          "M"              | 5                     | events[1].merchant
          "M"              | {"a":1}               | events[1].merchant
          "M"              | "\\ud800"             | events[1].merchant
          "M"              | "ÿ"                   | events[1].merchant
          "M"              | "À¯"                  | events[1].merchant
          "R"              | "í ½í¸¦"              | events[1].region
          77}              | 77},null              | events[2]
          77}              | 77},[]                | events[2]
          "events":[       | "events":7,"x":[      | events
          "events"         | "Events"              | events
          "a"              | "\\udc00"             | source
          "s"              | "s","session":"s"     | session
          :4               | :-4                   | sequence
          "sequence":4,    | ''                    | sequence
          ]}               | ]}{}                  |
          ]}               | ]}x                   |
          ]}               | ],"x":"ÿ"}            |
          {"source"        | [{"source"            |
          """)
  void aFaultIsBlamedOnItsField(String good, String bad, String field) {
    Refusal refusal = refusalOf(VALID.replace(good, bad).getBytes(ISO_8859_1));
    assertThat(refusal.status()).isEqualTo(400);
    assertThat(refusal.field()).as(refusal.detail()).isEqualTo(field);
  }

  @Test
  void whatIsCutShortOrOversizedIsRefused() {
    for (int length = 0; length < VALID.length(); length++) {
      assertThat(refusalOf(VALID.substring(0, length).getBytes(UTF_8))).isNotNull();
    }
    assertThat(refusalOf(VALID.getBytes(UTF_16LE))).isNotNull();
    assertThat(refusalOf(("{\"x\":" + "[".repeat(100_000)).getBytes(UTF_8))).isNotNull();
    for (int length : new int[] {129, 1 << 20}) {
      assertThat(refusalOf(VALID.replace("M", "M".repeat(length)).getBytes(UTF_8)).field())
          .isEqualTo("events[1].merchant");
    }
  }

  @Test
  void damagedBodiesAreRefusedOrReadAsAnotherParserReadsThem() throws Exception {
    Random random = new Random(11);
    byte[] valid = VALID.getBytes(UTF_8);
    for (int i = 0; i < 20_000; i++) {
      byte[] body = valid.clone();
      body[random.nextInt(body.length)] = valid[random.nextInt(body.length)];
      body[random.nextInt(body.length)] += (byte) (i % 2 * random.nextInt());
      BatchJsonFuzzer.fuzzerTestOneInput(body);
    }
  }

  private static Refusal refusalOf(byte[] body) {
    return catchThrowableOfType(Refusal.class, () -> BatchJson.parse(body));
  }
}
