package dev.magpie.server.api.routes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.magpie.protocol.json.BatchJson;
import dev.magpie.protocol.json.SourceFinder;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SourceFinderTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "\"source\":\"a\"",
        "\"source\" \n : \"é \\\" \\\\\"",
        "\"sourc\\u0065\":\"\\u0061\"",
        "\"sourc\":\"b\",\"sources\":\"b\",\"\\u0073\\u006Fu\\u0072ce\":\"a\"",
        "\"x\":\"source\",\"y\":\"b\",\"source\":\"a\"",
        "\"x\":[\"source\",{\"source\":\"b\"},{\"y\":[]}],\"source\":\"a\"",
        "\"x\":\"\\\"source\\\":\\\"b\\\" ] } { \\\\\",\"source\":\"a\""
      })
  void itFindsWhatTheParserReadsAndNothingElseInAnyStart(String fields) {
    byte[] json =
        ("{\"session\":\"s\",\"sequence\":0," + fields + ",\"events\":[]}").getBytes(UTF_8);
    String source = BatchJson.parse(json).id().source();

    assertThat(SourceFinder.find(json)).isEqualTo(source);
    for (int length = 0; length < json.length; length++) {
      assertThat(SourceFinder.find(Arrays.copyOf(json, length))).isIn(source, null);
    }
  }

  @Test
  void itFindsASourceBehindAnyNumberOfKeys() {
    String keys = IntStream.range(0, 1000).mapToObj(i -> "\"k" + i + "\":0,").collect(joining());

    assertThat(SourceFinder.find(("{" + keys + "\"source\":\"a\"}").getBytes(UTF_8)))
        .isEqualTo("a");
  }
}
