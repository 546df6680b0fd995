package dev.magpie.server.api.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.magpie.protocol.Json;
import dev.magpie.protocol.Refusal;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ProblemsTest {
  @Test
  void aProblemListsAsManyBarredRegionsAsItsReadersTake() throws IOException {
    List<String> regions = IntStream.range(0, 5000).mapToObj(i -> "\n".repeat(20) + i).toList();
    byte[] body = Problems.responseTo(Refusal.invalid("region", "is new").barring(regions)).bytes();

    assertThat(body.length).isBetween(1 << 15, 1 << 16);
    assertThat(
            Json.MAPPER.readTree(body).path("barred_regions").valueStream().map(JsonNode::asText))
        .containsSequence(regions.subList(0, 1000));
  }
}
