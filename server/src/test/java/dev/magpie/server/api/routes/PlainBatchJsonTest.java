package dev.magpie.server.api.routes;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.Batch;
import dev.magpie.protocol.json.BatchJson;
import dev.magpie.protocol.json.PlainBatchJson;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class PlainBatchJsonTest {
  private static final String BODY =
      """
      {"events": [{"time_ms":1799000000123,"merchant":"Zürich","region":"eu-west-1","latency_us":0},
        {"time_ms":1799000000124,"merchant":"m","region":"eu-west-1","latency_us":4711},
        {"failed": true, "region" : "xeu-west-1", "note": "ü", "n": null, "time_ms": 10,
         "latency_us": 1099511627775, "merchant": "m"},
        {"time_ms":5,"merchant":"acct_0123456789","region":"eu-west-1","latency_us":7,"failed":false}],
       "may_differ": true, "watermark_ms": 9, "stamp_ms": 8, "sequence": 20, "other": 1,
       "session": "stamped:s", "source": "a"}
      """;

  @Test
  void aPlainBatchNeedsNoGeneralParser() {
    assertThat(isTakenJustAsByTheGeneralParser(BODY.getBytes(UTF_8))).isTrue();
  }

  @Test
  void numbersOfEveryLengthAreRead() {
    for (int digits = 1; digits <= 18; digits++) {
      String body = BODY.replace(": 20,", ":" + "987654321012345678".substring(0, digits) + ",");
      assertThat(isTakenJustAsByTheGeneralParser(body.getBytes(UTF_8))).isTrue();
    }
  }

  @Test
  void whateverItTakesOfADamagedBodyIsWhatTheGeneralParserReads() {
    List<String> pieces =
        List.of(
            "",
            " ",
            "\\",
            "\\u0041",
            "\"",
            ",",
            "0",
            "-",
            ".5",
            "e1",
            "}",
            "]",
            "9".repeat(12),
            "x".repeat(120),
            "\"region\":\"r\",",
            "\"sequence\":1,",
            "\"events\":[],");
    String whole = new String(BODY.getBytes(UTF_8), ISO_8859_1);
    Random random = new Random(1);
    int taken = 0;
    for (int i = 0; i < 60_000; i++) {
      StringBuilder body = new StringBuilder(whole);
      for (int edits = random.nextInt(2); edits >= 0; edits--) {
        int at = random.nextInt(body.length() + 1);
        body.replace(
            at,
            at + random.nextInt(random.nextInt(8) == 0 ? 60 : 2),
            random.nextBoolean()
                ? pieces.get(random.nextInt(pieces.size()))
                : String.valueOf((char) random.nextInt(256)));
      }
      taken += isTakenJustAsByTheGeneralParser(body.toString().getBytes(ISO_8859_1)) ? 1 : 0;
    }
    assertThat(taken).isGreaterThan(3000);
  }

  private static boolean isTakenJustAsByTheGeneralParser(byte[] body) {
    Batch plain = PlainBatchJson.tryParse(body);
    if (plain != null) {
      Batch general = BatchJson.parseAny(body);
      assertThat(plain.bytes()).isEqualTo(general.bytes());
      assertThat(plain.retryInfo()).isEqualTo(general.retryInfo());
    }
    return plain != null;
  }
}
